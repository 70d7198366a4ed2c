"""Follows `contents.py` in the scripts of `durable_writes.rs`."""
import glob, subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait


def call_syncfs(descriptor: int) -> str:
    return "ok" if LIBC.syncfs(descriptor) == 0 else errno.errorcode[ctypes.get_errno()]


def wait_for_syncfs_calls(count: int) -> None:
    """Waits until `count` threads of this process are blocked in `syncfs`."""
    prefix = {"x86_64": "306 ", "aarch64": "267 "}[os.uname().machine]
    wait_until(lambda: sum(read_text(path).startswith(prefix) for path in glob.glob("/proc/self/task/*/syscall")) == count)


def list_children(process_id: int) -> list[int]:
    status_paths = [path for path in glob.glob("/proc/[0-9]*/status") if f"\nPPid:\t{process_id}\n" in read_text(path)]
    return [int(path.split("/")[2]) for path in status_paths]


def read_text(path: str) -> str:
    """Returns an empty text for a file that has vanished."""
    with contextlib.suppress(OSError):
        return read_file(path).decode()
    return ""


class Mount:
    def __init__(self, command: list[str], path: str) -> None:
        self.process = subprocess.Popen(command)
        self.process_id = self.process.pid

        def find_fields() -> list[str] | None:
            lines = read_text(f"/proc/{self.process_id}/mountinfo").splitlines()
            return next((line.split() for line in lines if f" {path} " in line), None)

        wait_until(find_fields)
        fields = find_fields()
        self.file_system_type, source = fields[-3:-1]
        assert source == f"{os.environ['CLUSTER']}/cluster.toml", fields
        self.device_path = f"/dev/loop{fields[2].split(':')[1]}"
        # Each attachment of a loop device has a number of its own.
        self.sequence_path = f"/sys/dev/block/{fields[2]}/diskseq"
        self.sequence_number = read_text(self.sequence_path)

    def kill(self) -> None:
        """Returns when all threads of the process have ended."""
        os.kill(self.process_id, signal.SIGKILL)
        wait_until(lambda: len(os.listdir(f"/proc/{self.process_id}/task")) == 1 and "zombie" in read_text(f"/proc/{self.process_id}/status"))


@contextlib.contextmanager
def use_mount(program: str, launcher: str, options: str) -> Iterator[Mount]:
    path, config_path = f"{os.environ['LOCAL']}/mount", f"{os.environ['CLUSTER']}/cluster.toml"
    os.mkdir(path)
    mount = Mount([*launcher.split(), program, "mount", "--foreground", "--config", config_path, *options.split(), path], path)
    # The child has the descriptors and mappings, which keep the file system alive.
    if child_id := os.fork():
        exit_status = os.waitpid(child_id, 0)[1]
        mount.kill()
        LIBC.umount2(path.encode(), 2)
        assert exit_status == 0
        if mount.sequence_number:
            wait_until(lambda: read_text(mount.sequence_path) != mount.sequence_number)
        os._exit(0)
    os.chdir(path)
    # The mount appears before its start-up has ended.
    time.sleep(1)
    yield mount
