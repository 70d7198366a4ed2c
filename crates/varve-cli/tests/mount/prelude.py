"""Precedes each script of `MountedCluster::run_python`."""
import contextlib, errno, fcntl, mmap, os, signal, time

FIRST, SECOND = os.environ["FIRST"], os.environ["SECOND"]


def wait_until(condition):
    deadline = time.monotonic() + 30
    while not condition():
        assert time.monotonic() < deadline, "the condition is still false after 30 s"
        time.sleep(0.02)


@contextlib.contextmanager
def pause_servers(*names):
    process_ids = [int(open(f"{os.environ['CLUSTER']}/{name}.pid").read()) for name in names]
    try:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        yield
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)
