//! Clocks, randomness and threads.

use std::io;
use std::thread::JoinHandle;

use rustix::rand::{GetRandomFlags, getrandom};
use rustix::time::{ClockId, clock_gettime};
use varve_core::Now;
use varve_proto::{MonotonicTime, Timestamp};

fn read_nanoseconds(clock: ClockId) -> i64 {
    let time = clock_gettime(clock);
    time.tv_sec * 1_000_000_000 + time.tv_nsec
}

pub(crate) fn read_monotonic_time() -> MonotonicTime {
    MonotonicTime(read_nanoseconds(ClockId::Boottime) as u64)
}

pub(crate) fn read_clocks() -> Now {
    Now { monotonic: read_monotonic_time(), wall: Timestamp(read_nanoseconds(ClockId::Realtime)) }
}

pub(crate) fn generate_random_number() -> io::Result<u64> {
    let mut bytes = [0; 8];
    getrandom(&mut bytes, GetRandomFlags::empty())?;
    Ok(u64::from_le_bytes(bytes))
}

pub(crate) fn spawn_thread<T: Send + 'static>(
    name: &str,
    body: impl FnOnce() -> T + Send + 'static,
) -> io::Result<JoinHandle<T>> {
    std::thread::Builder::new().name(name.to_owned()).spawn(body)
}

/// Threads that are joined on drop. Declare it after the channels whose closing ends them.
#[derive(Default)]
pub(crate) struct ThreadGroup(Vec<JoinHandle<()>>);

impl ThreadGroup {
    pub(crate) fn spawn_thread(
        &mut self,
        name: &str,
        body: impl FnOnce() + Send + 'static,
    ) -> io::Result<()> {
        self.0.push(spawn_thread(name, body)?);
        Ok(())
    }
}

impl Drop for ThreadGroup {
    fn drop(&mut self) {
        for thread in self.0.drain(..) {
            // The panic hook has already printed the cause.
            let _ = thread.join();
        }
    }
}
