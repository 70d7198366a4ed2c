"""Follows `prelude.py` in the scripts of `MountedCluster::run_contents_script`."""
import struct

LIBC = ctypes.CDLL(None, use_errno=True)
PAGE_BYTES = mmap.PAGESIZE
MAX_FILE_BYTES = 15 << 40


def read_file(path):
    with open(path, "rb") as file:
        return file.read()


def write_file(path, data):
    with open(path, "wb") as file:
        file.write(data)


def write_durably(path, data, offset):
    descriptor = os.open(path, os.O_WRONLY)
    try:
        os.pwrite(descriptor, data, offset)
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def open_buffering_file(name: str) -> int:
    """Returns a descriptor whose small writes need no server: the client has its space grants."""
    descriptor = os.open(name, os.O_WRONLY | os.O_CREAT)
    for _ in range(5):
        os.pwrite(descriptor, b"old", 0), os.fsync(descriptor), time.sleep(0.1)
    return descriptor


def iterate_for(seconds):
    """Yields 0, 1, ... for that long."""
    deadline, index = time.monotonic() + seconds, 0
    while index == 0 or time.monotonic() < deadline:
        yield index
        index += 1


def get_errno_name(function, *arguments):
    try:
        function(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]
    return "ok"


def start_process(function, *arguments):
    """Like `Call`, but the child also reports a failed assertion."""

    def run_function():
        try:
            function(*arguments)
        except BaseException:
            __import__("traceback").print_exc()
            os._exit(errno.EPROTO)

    return Call(run_function)


def join_process(call):
    """Waits without a timeout, and asserts success."""
    status = os.waitpid(call.process_id, 0)[1]
    assert status == 0, f"a process ended with {os.waitstatus_to_exitcode(status)}"


@contextlib.contextmanager
def repeat_calls(*functions):
    """Repeats each function in a process of its own."""
    stop_flag = mmap.mmap(-1, 1)

    def repeat_call(function):
        while not stop_flag[0]:
            function()

    calls = [start_process(repeat_call, function) for function in functions]
    try:
        yield
    finally:
        stop_flag[0] = 1
        for call in calls:
            join_process(call)


def get_address(buffer):
    return ctypes.addressof(ctypes.c_char.from_buffer(buffer))


def submit_io(is_write, descriptor, address, length, offset, flags=0):
    """Makes one read or write with Linux AIO. Returns its count of bytes or its negated errno."""
    setup, destroy, submit, get_events = {"x86_64": (206, 207, 209, 208), "aarch64": (0, 1, 2, 4)}[os.uname().machine]
    context, event = ctypes.c_ulong(0), ctypes.create_string_buffer(32)
    assert LIBC.syscall(setup, 1, ctypes.byref(context)) == 0
    fields = 0, 0, flags, is_write, 0, descriptor, address, length, offset, 0, 0, 0
    block = ctypes.create_string_buffer(struct.pack("QIIHhIQQqQII", *fields))
    assert LIBC.syscall(submit, context, 1, (ctypes.c_void_p * 1)(ctypes.addressof(block))) == 1
    assert LIBC.syscall(get_events, context, 1, 1, event, None) == 1
    LIBC.syscall(destroy, context)
    return struct.unpack("QQqq", event.raw)[2]


def submit_ring_io(is_write, descriptor, address, length, offset, flags=0):
    """Like `submit_io`, with `io_uring`."""
    setup, enter, entries_offset, parameters = 425, 426, 0x10000000, (ctypes.c_uint32 * 30)()
    ring = LIBC.syscall(setup, 1, parameters)
    assert ring >= 0, f"io_uring_setup: {os.strerror(ctypes.get_errno())}"
    submission_tail_offset, completions_offset = parameters[11], parameters[25]
    with mmap.mmap(ring, PAGE_BYTES) as queues, mmap.mmap(ring, 64, offset=entries_offset) as entries:
        struct.pack_into("BBHiQQII", entries, 0, 22 + is_write, 0, 0, descriptor, offset, address, length, flags)
        struct.pack_into("I", queues, submission_tail_offset, 1)
        assert LIBC.syscall(enter, ring, 1, 1, 1, None, ctypes.c_long(0)) == 1
        result = struct.unpack_from("Qi", queues, completions_offset)[1]
    os.close(ring)
    return result


def find_mount_process(path):
    for name in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            if read_file(f"/proc/{name}/cmdline").split(b"\0").count(path.encode()) and b"\0mount\0" in read_file(f"/proc/{name}/cmdline"):
                return int(name)
    raise LookupError(path)
