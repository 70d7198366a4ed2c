//! Servers on simulated machines, which lose power and packets as real ones do.
//!
//! Machine I is a network namespace. It runs metadata server I and, if I is odd, data server I / 2,
//! each on an ext4 file system of a loop device.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::ensure;
use rustix::process::Signal;
use varve_net::{ClusterConfig, ServerAddress, ServerEntry, ServerKind};
use varve_proto::MetadataServerId;

use crate::LocalCluster;
use crate::local_cluster::run_command;

const DISK_BYTES: u64 = 8 << 30;

/// Discards the unsynced writes of an ext4 file system on a loop device, and fails all later I/O.
pub fn cut_disk_power(mount_point: &Path) -> anyhow::Result<()> {
    const LOOP_DEVICE_MAJOR: u32 = 7;
    const EXT4_IOC_SHUTDOWN: libc::Ioctl = 0x8004_587d;
    const EXT4_GOING_FLAGS_NOLOGFLUSH: u32 = 2;
    let directory = File::open(mount_point)?;
    let device = directory.metadata()?.dev();
    ensure!(
        libc::major(device) == LOOP_DEVICE_MAJOR
            && mount_point.join("..").metadata()?.dev() != device,
        "{mount_point:?} is not the mount point of a loop device"
    );
    // SAFETY: the request reads one `u32` through the pointer.
    let status = unsafe {
        libc::ioctl(directory.as_raw_fd(), EXT4_IOC_SHUTDOWN, &EXT4_GOING_FLAGS_NOLOGFLUSH)
    };
    ensure!(status == 0, "cannot shut down {mount_point:?}: {}", std::io::Error::last_os_error());
    Ok(())
}

fn run_line(line: &str) -> anyhow::Result<()> {
    let (program, arguments) = line.split_once(' ').expect("the line has arguments");
    run_command(Command::new(program).args(arguments.split(' ')))
}

fn get_address(machine: u8) -> String {
    format!("192.0.2.{}", 10 + machine)
}

fn get_machine(server: ServerAddress) -> u8 {
    (if server.kind == ServerKind::Data { 2 * server.index + 1 } else { server.index }) as u8
}

/// A cluster on simulated machines. The caller is on machine [`Self::get_count`].
pub struct Machines {
    pub cluster: LocalCluster,
    machine_count: u8,
}

impl Machines {
    /// Creates the machines and formats the servers of the empty `cluster`. The caller must be root,
    /// in new network and mount namespaces, with which the machines disappear.
    pub fn create_cluster(
        mut cluster: LocalCluster,
        machine_count: u8,
        replica_count: usize,
    ) -> anyhow::Result<Self> {
        let routes = fs::read_to_string("/proc/net/route")?;
        ensure!(routes.lines().count() <= 1, "simulated machines need a new network namespace");
        run_line("mount -t tmpfs tmpfs /run")?;
        run_line(&format!("ip netns attach machine-{machine_count} {}", std::process::id()))?;
        run_line("ip link add name eth0 address 02:00:00:00:00:02 up type bridge")?;
        for machine in 0..=machine_count {
            if machine < machine_count {
                run_line(&format!("ip netns add machine-{machine}"))?;
                let peer = format!("peer name eth0 netns machine-{machine}");
                run_line(&format!(
                    "ip link add name port-{machine} master eth0 up type veth {peer}"
                ))?;
            }
            let address = get_address(machine);
            run_line(&format!("ip -n machine-{machine} address add {address}/24 dev eth0"))?;
            run_line(&format!("ip -n machine-{machine} link set eth0 up"))?;
            run_line(&format!("ip -n machine-{machine} link set lo up"))?;
        }
        let create_entry =
            |machine, port| ServerEntry::new(format!("{}:{port}", get_address(machine)));
        let mut config = ClusterConfig::new(
            (0..machine_count).map(|machine| create_entry(machine, 7400)).collect(),
            (1..machine_count).step_by(2).map(|machine| create_entry(machine, 7500)).collect(),
        );
        config.replica_count = replica_count;
        config.data_replica_count = if replica_count > 1 { 2 } else { 1 };
        config.create_files(&cluster.get_config_path())?;
        let servers = cluster.list_servers()?;
        cluster.network_namespaces = (servers.iter())
            .map(|&server| (server, format!("/run/netns/machine-{}", get_machine(server))))
            .collect();
        cluster.metadata_server_arguments.push("--enable-fault-injection".into());
        let machines = Self { cluster, machine_count };
        for server in servers {
            let directory = machines.cluster.get_server_directory(server);
            let image = directory.with_extension("image");
            File::create_new(&image)?.set_len(DISK_BYTES)?;
            run_command(Command::new("mkfs.ext4").args(["-E", "lazy_journal_init=1"]).arg(image))?;
            fs::create_dir(directory)?;
            machines.mount_disk(server)?;
            machines.cluster.format_server(server)?;
        }
        Ok(machines)
    }

    pub fn get_count(&self) -> u8 {
        self.machine_count
    }

    fn mount_disk(&self, server: ServerAddress) -> anyhow::Result<()> {
        let directory = self.cluster.get_server_directory(server);
        let paths = [directory.with_extension("image"), directory];
        run_command(Command::new("mount").args(["-o", "loop,noinit_itable"]).args(paths))
    }

    fn list_servers(&self, machines: &[MetadataServerId]) -> anyhow::Result<Vec<ServerAddress>> {
        let mut servers = self.cluster.list_servers()?;
        servers.retain(|&server| machines.contains(&MetadataServerId(get_machine(server))));
        Ok(servers)
    }

    /// Fails if a server has exited by itself.
    pub(super) fn send_signal(
        &self,
        machines: &[MetadataServerId],
        signal: Signal,
    ) -> anyhow::Result<()> {
        let servers = self.list_servers(machines)?;
        servers.into_iter().try_for_each(|server| self.cluster.signal_server(server, signal))
    }

    pub fn kill_servers(&self, machines: &[MetadataServerId]) -> anyhow::Result<()> {
        self.send_signal(machines, Signal::STOP)?;
        self.cluster.kill_servers(&self.list_servers(machines)?)
    }

    /// Does not wait for the servers, so the next fault can hit their start.
    pub fn start_servers(&self, machines: &[MetadataServerId]) -> anyhow::Result<()> {
        self.list_servers(machines)?.into_iter().try_for_each(|it| self.cluster.launch_server(it))
    }

    /// Kills the servers of `machines`, and discards their unsynced writes.
    pub fn cut_power(&self, machines: &[MetadataServerId]) -> anyhow::Result<()> {
        let servers = self.list_servers(machines)?;
        self.send_signal(machines, Signal::STOP)?;
        servers
            .iter()
            .try_for_each(|&it| cut_disk_power(&self.cluster.get_server_directory(it)))?;
        self.cluster.kill_servers(&servers)?;
        servers.into_iter().try_for_each(|server| {
            unmount_disk(&self.cluster.get_server_directory(server))?;
            self.mount_disk(server)
        })
    }

    /// Silently drops what `source` sends to `destination`, by giving it an unused link address.
    pub(super) fn drop_packets(&self, source: u8, destination: u8) -> anyhow::Result<()> {
        let entry = format!("{} lladdr 02:00:00:00:00:01 dev eth0", get_address(destination));
        run_line(&format!("ip -n machine-{source} neighbour replace {entry}"))
    }

    pub(super) fn repair_network(&self) -> anyhow::Result<()> {
        (0..=self.machine_count).try_for_each(|machine| {
            run_line(&format!("ip -n machine-{machine} neighbour flush dev eth0 nud permanent"))
        })
    }

    /// Kills the servers. The images' space is freed with the caller's mount namespace.
    pub fn remove_images(self) -> anyhow::Result<()> {
        let servers = self.cluster.list_servers()?;
        self.cluster.kill_servers(&servers)?;
        let get_image = |server| self.cluster.get_server_directory(server).with_extension("image");
        Ok(servers.into_iter().map(get_image).try_for_each(fs::remove_file)?)
    }
}

/// Retries, because a killed process's last thread, or a child that another thread has just forked,
/// may briefly hold a descriptor.
pub fn unmount_disk(mount_point: &Path) -> anyhow::Result<()> {
    let deadline = Instant::now() + Duration::from_secs(60);
    loop {
        match run_command(Command::new("umount").arg(mount_point)) {
            Err(_) if Instant::now() < deadline => std::thread::sleep(Duration::from_millis(20)),
            result => return result,
        }
    }
}
