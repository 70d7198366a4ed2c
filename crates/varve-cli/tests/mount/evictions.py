"""Follows `contents.py` in the scripts of `evictions.rs`, which defines `PROGRAM`.

The open lease term is 60 s, and each wait ends after 30 s. So a call that continues has not waited for that term.
"""
import json
import select
import subprocess
from typing import Any

CLUSTER = os.environ["CLUSTER"]
os.environ["VARVE_CONFIG"] = f"{CLUSTER}/cluster.toml"
CONTENTS = b"first" * 20000


def run_varve(*arguments: str) -> str:
    return subprocess.check_output([PROGRAM, *arguments], text=True, cwd="/")


def find_client(process_id: int) -> Any:
    clients = json.loads(run_varve("clients", "--json"))["clients"]
    return next((client for client in clients if client["process_id"] == process_id), None)


def kill_servers(*names: str) -> None:
    for name in names:
        descriptor = os.pidfd_open(int(read_file(f"{CLUSTER}/{name}.pid")))
        signal.pidfd_send_signal(descriptor, signal.SIGKILL)
        select.select([descriptor], [], [])


def start_servers() -> None:
    run_varve("cluster", "start", "--dir", CLUSTER)


class Victim:
    """A process on the second mount that has locked `file` and has buffered an overwrite, while that mount is paused.

    It is a process of its own, because each fork and exit would flush the descriptors of this one.
    """

    def __init__(self) -> None:
        write_file("file", CONTENTS)
        write_file("input", b"old")
        self.mount_process = find_mount_process(SECOND)
        self.step = mmap.mmap(-1, 1)
        self.call = start_process(self.run_calls)
        wait_until(lambda: is_stopped(self.mount_process))

    def run_calls(self) -> None:
        reader = os.open(f"{SECOND}/input", os.O_RDONLY)
        assert os.pread(reader, 10, 0) == b"old"
        writer = os.open(f"{SECOND}/file", os.O_RDWR)
        fcntl.flock(writer, fcntl.LOCK_EX)
        os.pwrite(writer, b"early", 0)
        os.kill(self.mount_process, signal.SIGSTOP)
        while not self.step[0]:
            time.sleep(0.02)
        assert get_errno_name(write_durably_to, writer) in ("EIO", "ESTALE")
        assert get_errno_name(os.mkdir, f"{SECOND}/late") == "EIO"
        assert get_errno_name(os.stat, f"{SECOND}/file") == "EIO"
        assert get_errno_name(os.pread, writer, 10, 0) in ("EIO", "ESTALE")
        wait_until(lambda: get_errno_name(os.pread, reader, 10, 0) in ("EIO", "ESTALE"))

    def check_failures(self) -> None:
        os.kill(self.mount_process, signal.SIGCONT)
        self.step[0] = 1
        assert self.call.wait_for_result() == "ok"
        assert not os.path.exists("late")


def write_durably_to(descriptor: int) -> None:
    os.pwrite(descriptor, b"stale", 5)
    os.fsync(descriptor)


def replace_contents() -> None:
    descriptor = os.open("file", os.O_RDWR)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    os.pwrite(descriptor, b"other", 0)
    os.close(descriptor)
    write_durably("input", b"new", 0)


def check_contents() -> None:
    assert (read_file("file"), read_file("input")) == (b"other" + CONTENTS[5:], b"new")
