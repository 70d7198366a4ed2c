//! Measures how many changes wait for a stalling server, which is another one every 5 s.

use std::time::Duration;

use varve_proto::MetadataServerId;

use super::{LoadShape, LoadedCluster, Window};
use crate::fault::Fault;

/// Prints one row per window. Without `is_limited`, links and CPUs are unlimited and fast.
pub fn measure_moving_stall(shape: LoadShape, is_limited: bool) {
    let mut report_window = |window: &Window| {
        let durations = &window.change_durations;
        let mean = durations.iter().sum::<Duration>() / durations.len() as u32;
        let thresholds = if is_limited { [40, 50, 60, 80] } else { [6, 8, 10, 20] };
        let shares = thresholds.map(|milliseconds| {
            let count = durations.iter().filter(|it| it.as_millis() >= milliseconds).count();
            format!("{milliseconds} ms: {:.2}%", 100.0 * count as f64 / durations.len() as f64)
        });
        println!("{window} mean {mean:.2?} {shares:?}");
    };
    let mut run = LoadedCluster::start_load(shape, &mut report_window);
    if !is_limited {
        run.cluster.environment.network.capacity = None;
    }
    run.run_window("warm-up", 1.0, 1);
    run.run_window("healthy", 1.0, 3);
    run.run_window_until("moving stall", 1.0, |run, elapsed_time| {
        let index = (2 + elapsed_time.as_secs() / 5 * 5) % u64::from(shape.server_count);
        let server = MetadataServerId(index as u8);
        match elapsed_time.as_millis() % 100 {
            1 => run.cluster.apply_fault(Fault::PauseServer(server)),
            31 => run.cluster.apply_fault(Fault::ResumeServer(server)),
            _ => {}
        }
        elapsed_time.as_secs() >= 15
    });
    if is_limited {
        run.run_window("overload", 4.0, 3);
    }
}
