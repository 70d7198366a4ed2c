//! The sizes of the tables of work in progress, by which a test detects leaks.

use crate::Server;

impl Server {
    /// Returns each table's name and size. All are 0 once no request is running.
    pub fn count_pending_work(&self) -> [(&'static str, usize); 6] {
        [
            ("waiting tasks", self.tasks.get_count()),
            ("store reads", self.tasks.loads.len()),
            ("running requests", self.running_requests.len()),
            ("directory reads", self.gathers.len()),
            ("frozen stripes", self.freezes.len()),
            ("watched keys", self.watches.get_count()),
        ]
    }
}
