"""Precedes each script of `MountedCluster::run_python`."""
import contextlib, ctypes, errno, fcntl, mmap, os, signal, time

FIRST, SECOND = os.environ["FIRST"], os.environ["SECOND"]


def wait_until(condition, describe_state=str):
    deadline = time.monotonic() + 30
    while not condition():
        assert time.monotonic() < deadline, f"the condition is still false after 30 s\n{describe_state()}"
        time.sleep(0.02)


def is_stopped(process_id):
    """The threads of a process run on until the one that has received SIGSTOP is scheduled.

    A mount's thread that waits for that mount does not stop, but cannot continue either.
    """
    for thread_id in os.listdir(f"/proc/{process_id}/task"):
        with contextlib.suppress(OSError), open(f"/proc/{process_id}/task/{thread_id}/stat") as file:
            if file.read().rpartition(")")[2].split()[0] not in "TZX":
                with open(f"/proc/{process_id}/task/{thread_id}/wchan") as function:
                    if function.read() != "request_wait_answer":
                        return False
    return True


def wait_for_kernel_function(name: str, process_id: int | None = None) -> None:
    """Waits until a thread of `process_id`, by default of this process, sleeps within the kernel's function `name`."""
    directory = f"/proc/{process_id or os.getpid()}/task"

    def read_stacks() -> str:
        stacks = []
        for thread_id in os.listdir(directory):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError), open(f"{directory}/{thread_id}/stack") as file:
                stacks.append(file.read())
        return "\n".join(stacks)

    wait_until(lambda: name in read_stacks(), read_stacks)


def pause_servers(*names):
    return pause_processes([int(open(f"{os.environ['CLUSTER']}/{name}.pid").read()) for name in names])


@contextlib.contextmanager
def pause_processes(process_ids):
    try:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        wait_until(lambda: all(map(is_stopped, process_ids)))
        yield
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)


def count_queries() -> int:
    return count_requests("queries")


def count_requests(kind: str) -> int:
    import re, tomllib, urllib.request
    config = tomllib.loads(open(f"{os.environ['CLUSTER']}/cluster.toml").read())
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    texts = [opener.open(f"http://{server['metrics_address']}/metrics").read() for server in config["metadata_servers"]]
    return sum(map(int, re.findall(rb"^varve_mds_%b_total\S* (\d+)" % kind.encode(), b"".join(texts), re.M)))


class Call:
    """Runs `function` in a child process, whose exit status is the errno."""

    def __init__(self, function, *arguments):
        self.process_id = os.fork()
        if self.process_id == 0:
            try:
                function(*arguments)
            except OSError as error:
                os._exit(error.errno)
            os._exit(0)

    def wait_for_result(self):
        """Returns `ok`, or the name of the errno or of the fatal signal."""
        wait_until(lambda: os.waitid(os.P_PID, self.process_id, os.WEXITED | os.WNOHANG | os.WNOWAIT),
                   lambda: open(f"/proc/{self.process_id}/stack").read() + open(f"/proc/{self.process_id}/status").read())
        code = os.waitstatus_to_exitcode(os.waitpid(self.process_id, 0)[1])
        return signal.Signals(-code).name if code < 0 else errno.errorcode.get(code, "ok")
