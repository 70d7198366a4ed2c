"""Follows `contents.py` in the scripts of `restarts.rs`. It mounts a copy of the binary on `PATH`."""
import select, shutil, subprocess

LOCAL, CONFIG = os.environ["LOCAL"], f"{os.environ['CLUSTER']}/cluster.toml"
PATH, PROGRAM = f"{LOCAL}/mount", f"{LOCAL}/installed"
RESTART_COMMAND = [VARVE, "mount", "--restart", PATH]


def install_program(source: str = VARVE) -> None:
    """Like a package manager, this gives the path another inode."""
    shutil.copy(source, f"{PROGRAM}.new")
    os.rename(f"{PROGRAM}.new", PROGRAM)


def mount_cluster(*options: str, launcher: tuple[str, ...] = ()) -> None:
    install_program(), os.mkdir(PATH)
    subprocess.run([*launcher, PROGRAM, "mount", "--config", CONFIG, "--log-file", f"{LOCAL}/log", *options, PATH], check=True)
    os.chdir(PATH)


def try_restart() -> subprocess.CompletedProcess:
    return subprocess.run(RESTART_COMMAND, check=False, capture_output=True, text=True, cwd="/")


def restart_mount() -> None:
    result = try_restart()
    assert (result.returncode, result.stderr) == (0, ""), (result, read_file(f"{LOCAL}/log").decode())


def set_range_lock(descriptor: int, start: int, kind: int = fcntl.F_WRLCK, command: int = fcntl.F_OFD_SETLK) -> None:
    fcntl.fcntl(descriptor, command, struct.pack("hhqqi4x", kind, os.SEEK_SET, start, 1, 0))


def is_locked(name: str, start: int | None = None) -> bool:
    """Asks the second mount for an exclusive `flock`, or for the byte at `start`."""
    descriptor = os.open(f"{SECOND}/{name}", os.O_RDWR)
    try:
        if start is None:
            result = get_errno_name(fcntl.flock, descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        else:
            result = get_errno_name(set_range_lock, descriptor, start)
    finally:
        os.close(descriptor)
    assert result in ("ok", "EAGAIN"), result
    return result != "ok"
