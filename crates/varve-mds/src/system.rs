//! Clocks, randomness and threads.

use std::io;
use std::thread::JoinHandle;
use std::time::Duration;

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

/// Unlike the other clocks, this one costs a system call.
fn read_thread_cpu_time() -> Duration {
    Duration::from_nanos(read_nanoseconds(ClockId::ThreadCPUTime) as u64)
}

/// Measures the CPU time of a thread's long steps, and reads that clock only every few short ones.
#[derive(Default)]
pub(crate) struct CpuMeter {
    read_time: MonotonicTime,
    cpu_time: Duration,
}

impl CpuMeter {
    const READ_INTERVAL: Duration = Duration::from_millis(2);

    /// Call it after each step. Returns the step's CPU time plus at most `READ_INTERVAL`, or `None`,
    /// which implies that the step was shorter than that.
    pub(crate) fn finish_step(&mut self, now: MonotonicTime) -> Option<Duration> {
        (now - self.read_time >= Self::READ_INTERVAL).then(|| {
            let previous_time = std::mem::replace(&mut self.cpu_time, read_thread_cpu_time());
            self.read_time = now;
            self.cpu_time.saturating_sub(previous_time)
        })
    }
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

/// Lets this thread, which runs briefly between waits, preempt others when it wakes. Its share of
/// the CPU stays the same. Linux before 6.12 ignores the request, and a failure costs only latency.
pub(crate) fn request_short_time_slice() {
    /// The shortest that the kernel accepts.
    const SLICE_NANOSECONDS: u64 = 100_000;
    let size = size_of::<libc::sched_attr>();
    // SAFETY: `sched_attr` consists of integers, and both calls access at most `size` bytes of it.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        if libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size, 0) == 0 {
            attributes.sched_runtime = SLICE_NANOSECONDS;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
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
