"""Follows `contents.py` in the scripts of `unresponsive_mounts.rs`, which defines `PROGRAM`."""
import json
import subprocess
from collections.abc import Callable


def is_running(call: "Call") -> bool:
    return os.waitid(os.P_PID, call.process_id, os.WEXITED | os.WNOHANG | os.WNOWAIT) is None


def check_equal(function: Callable[[], object], expected: object) -> None:
    actual = function()
    assert actual == expected, f"expected {expected!r}, got {actual!r}"


def read_asynchronously(descriptor: int, offset: int) -> bytes:
    """The kernel ends this read at its cached size."""
    buffer = mmap.mmap(-1, PAGE_BYTES)
    return buffer[: submit_io(False, descriptor, get_address(buffer), PAGE_BYTES, offset)]


def read_cached_pages(descriptor: int, offset: int, length: int = PAGE_BYTES) -> bytes:
    with open(os.memfd_create("copy"), "rb") as copy:
        os.sendfile(copy.fileno(), descriptor, offset, length)
        return os.pread(copy.fileno(), length, 0)


def wait_until_status_names(process_id: int, inode: int) -> None:
    def get_status(*options: str) -> str:
        config_path = f"{os.environ['CLUSTER']}/cluster.toml"
        return subprocess.check_output([PROGRAM, "status", "--config", config_path, *options], text=True)

    name = f"{os.uname().nodename} (process {process_id})"
    wait_until(lambda: f"node {name} is unresponsive: calls on inodes {inode} " in get_status(), get_status)
    status = json.loads(get_status("--json"))
    assert not status["healthy"]
    assert [(node["name"], node["inodes"]) for node in status["unresponsive_nodes"]] == [(name, [inode])]


def change_names(directory: str) -> None:
    """Uses `directory` and the name `file` in it, but not that file's contents."""
    assert "file" in os.listdir(directory)
    write_file(f"{directory}/other", b"other")
    assert read_file(f"{directory}/other") == b"other"
    os.rename(f"{directory}/file", f"{directory}/moved")
    os.link(f"{directory}/moved", f"{directory}/link")
    os.unlink(f"{directory}/moved")
    os.rename(f"{directory}/link", f"{directory}/file")
