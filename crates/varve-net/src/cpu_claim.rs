//! Gives a latency-critical thread a CPU that no other such thread on the machine has.
//!
//! A scheduler may run two busy threads on one CPU while others are idle, which delays each by whole
//! time slices. `journal/server-speed.md` has the measurements.

use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// The last CPUs are never claimed, so that interrupts and other threads find some without a claim.
const CPUS_PER_SHARED_CPU: usize = 8;
const MIN_SHARED_CPU_COUNT: usize = 2;

/// An abstract socket name per CPU, which the kernel releases when the process ends.
#[derive(Debug)]
pub struct CpuClaim {
    _socket: UnixDatagram,
}

impl CpuClaim {
    /// Pins the calling thread to the first unclaimed CPU that it may use. Without one, the thread
    /// stays as it is. Threads that it starts afterwards inherit the CPU.
    pub fn pin_current_thread() -> Option<Self> {
        Self::pin_with_name_prefix("varve-cpu-")
    }

    fn pin_with_name_prefix(prefix: &str) -> Option<Self> {
        let cpus = list_allowed_cpus();
        split_cpus(&cpus).0.iter().find_map(|&cpu| {
            let address = SocketAddr::from_abstract_name(format!("{prefix}{cpu}")).ok()?;
            let claim = Self { _socket: UnixDatagram::bind_addr(&address).ok()? };
            set_allowed_cpus(&[cpu]).ok().map(|()| claim)
        })
    }
}

/// Keeps the calling thread, and those that it starts, off the CPUs that can be claimed. A pinned
/// thread cannot move away from a long computation. A failure costs only latency.
pub fn avoid_claimable_cpus() {
    let _ = set_allowed_cpus(split_cpus(&list_allowed_cpus()).1);
}

/// Returns the CPUs that can be claimed, and the shared ones.
fn split_cpus(cpus: &[usize]) -> (&[usize], &[usize]) {
    let shared_count = (cpus.len() / CPUS_PER_SHARED_CPU).max(MIN_SHARED_CPU_COUNT);
    cpus.split_at(cpus.len().saturating_sub(shared_count))
}

fn set_allowed_cpus(cpus: &[usize]) -> rustix::io::Result<()> {
    let mut allowed = CpuSet::new();
    cpus.iter().for_each(|&cpu| allowed.set(cpu));
    sched_setaffinity(None, &allowed)
}

fn list_allowed_cpus() -> Vec<usize> {
    let allowed = sched_getaffinity(None).unwrap_or_default();
    (0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_cpu_has_one_claim_and_the_last_ones_have_none() {
        let (prefix, allowed) =
            (format!("varve-test-{}-", std::process::id()), list_allowed_cpus());
        let pin_new_thread = || {
            let pin_thread = || (CpuClaim::pin_with_name_prefix(&prefix), list_allowed_cpus());
            std::thread::scope(|scope| scope.spawn(pin_thread).join().unwrap())
        };
        let mut claims = Vec::new();
        let unpinned_cpus = loop {
            match pin_new_thread() {
                (Some(claim), cpus) => {
                    assert_eq!(cpus, [allowed[claims.len()]]);
                    claims.push(claim);
                }
                (None, cpus) => break cpus,
            }
        };
        assert_eq!(unpinned_cpus, allowed);
        let background_thread = std::thread::spawn(|| {
            avoid_claimable_cpus();
            list_allowed_cpus()
        });
        assert_eq!(background_thread.join().unwrap(), allowed[claims.len()..]);
        assert_eq!(claims.is_empty(), allowed.len() <= MIN_SHARED_CPU_COUNT);
        assert!(claims.len() <= allowed.len().saturating_sub(MIN_SHARED_CPU_COUNT));
        if claims.pop().is_some() {
            assert_eq!(pin_new_thread().1, [allowed[claims.len()]]);
        }
    }
}
