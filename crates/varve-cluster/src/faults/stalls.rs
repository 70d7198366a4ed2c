//! Servers that stall repeatedly, as on a virtual machine whose host takes its CPUs.

use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread::JoinHandle;
use std::time::Duration;

use rustix::process::Signal;
use varve_proto::MetadataServerId;

use crate::LocalCluster;

/// Stops a server's process for a part of each period, until it is dropped. It also stalls the
/// server's later processes, and each stall ends a [`super::Fault::Pause`].
pub struct Stalls {
    stop_sender: Sender<()>,
    thread: Option<JoinHandle<()>>,
}

impl Stalls {
    pub fn start_stalls(
        cluster: &LocalCluster,
        server: MetadataServerId,
        duration: Duration,
        period: Duration,
    ) -> Self {
        let (cluster, (stop_sender, stop_receiver)) = (cluster.clone(), channel());
        let thread = std::thread::spawn(move || {
            while stop_receiver.recv_timeout(period - duration) == Err(RecvTimeoutError::Timeout) {
                if let Some(process) = cluster.find_process(server.into()) {
                    process.send_signal(Signal::STOP).expect("the harness owns the server");
                    std::thread::sleep(duration);
                    process.send_signal(Signal::CONT).expect("the harness owns the server");
                }
            }
        });
        Self { stop_sender, thread: Some(thread) }
    }
}

impl Drop for Stalls {
    fn drop(&mut self) {
        self.stop_sender.send(()).ok();
        self.thread.take().map(JoinHandle::join);
    }
}
