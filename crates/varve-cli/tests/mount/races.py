"""Helpers for calls that race on two mounts. It follows prelude.py."""
import concurrent.futures, itertools, threading

LIBC = ctypes.CDLL(None, use_errno=True)
AT_FDCWD, RENAME_EXCHANGE = -100, 2


def exchange_names(first, second):
    if LIBC.renameat2(AT_FDCWD, first.encode(), AT_FDCWD, second.encode(), RENAME_EXCHANGE) != 0:
        raise OSError(ctypes.get_errno(), "renameat2")


def capture_errno(function, *arguments, **options):
    try:
        function(*arguments, **options)
        return "ok"
    except OSError as error:
        return errno.errorcode[error.errno]


def iterate_rounds(max_count, seconds=6):
    """Yields at least one index, and fewer than `max_count` on a slow machine."""
    deadline = time.monotonic() + seconds
    yield 0
    yield from itertools.takewhile(lambda _: time.monotonic() < deadline, range(1, max_count))


def run_concurrently(*functions):
    """Starts `functions` at one instant, and returns their results."""
    barrier = threading.Barrier(len(functions))
    with concurrent.futures.ThreadPoolExecutor(len(functions)) as executor:
        futures = [executor.submit(lambda it: (barrier.wait(), it())[1], it) for it in functions]
    return [future.result() for future in futures]


@contextlib.contextmanager
def repeat_in_background(*functions):
    """Yields when each of `functions` has run once, and raises their exceptions at the end."""
    is_finished = threading.Event()

    def repeat_function(function):
        while not is_finished.is_set():
            function()

    for function in functions:
        function()
    with concurrent.futures.ThreadPoolExecutor(len(functions)) as executor:
        futures = [executor.submit(repeat_function, function) for function in functions]
        try:
            yield
        finally:
            is_finished.set()
    for future in futures:
        future.result()


def create_file(path, contents=b""):
    with open(path, "wb") as file:
        file.write(contents)


def become_user(user_id=1002):
    os.setgroups([]), os.setgid(user_id), os.setuid(user_id)


def wait_for_working_directory(path):
    read_path = lambda: os.readlink("/proc/self/cwd")
    wait_until(lambda: read_path() == path, read_path)
