"""Follows `contents.py` in the scripts of `holes.rs`."""
import random

LOCAL = os.environ["LOCAL"]
MIB = 1 << 20
KEEP_SIZE, PUNCH_HOLE = 1, 2


def create_file(path):
    return os.open(path, os.O_RDWR | os.O_CREAT)


def fallocate(descriptor, mode, offset, length):
    result = LIBC.fallocate(descriptor, mode, ctypes.c_int64(offset), ctypes.c_int64(length))
    return errno.errorcode[ctypes.get_errno()].replace("ENOTSUP", "EOPNOTSUPP") if result else "ok"


def punch_hole(descriptor, offset, length):
    return fallocate(descriptor, PUNCH_HOLE | KEEP_SIZE, offset, length)


def get_allocated_bytes(descriptor):
    return os.fstat(descriptor).st_blocks * 512


def list_extents(descriptor):
    extents, end = [], 0
    while get_errno_name(os.lseek, descriptor, end, os.SEEK_DATA) != "ENXIO":
        start = os.lseek(descriptor, end, os.SEEK_DATA)
        end = os.lseek(descriptor, start, os.SEEK_HOLE)
        assert end > start
        extents.append((start, end))
    return extents


def compare_calls(seed):
    """Odd seeds keep the file open on both mounts."""
    generator, max_size = random.Random(seed), [9000, 200_000, 5 * MIB][seed % 3]
    paths = [f"{mount}/{seed}" for mount in [FIRST, SECOND]]
    local = create_file(f"{LOCAL}/{seed}")
    descriptors = [create_file(path) for path in paths[: 1 + seed % 2]]
    for step in range(40):
        alignment = generator.choice([1, 4096])
        offset = generator.randrange(max_size) // alignment * alignment
        length = (generator.randrange(max_size // generator.choice([2, 50])) // alignment + 1) * alignment
        contents = generator.randbytes(length)
        calls = [
            (os.pwrite, contents, offset),
            (punch_hole, offset, length),
            (os.posix_fallocate, offset, length),
            (os.ftruncate, offset),
        ]
        function, *arguments = generator.choices(calls, [4, 4, 1, 2])[0]
        context = (seed, step, function.__name__, offset, length)
        assert function(generator.choice(descriptors), *arguments) == function(local, *arguments), context
        if generator.randrange(2):
            continue
        expected = os.pread(local, 2 * max_size, 0)
        for descriptor in descriptors:
            allocated_bytes, unlisted = get_allocated_bytes(descriptor), bytearray(expected)
            assert os.pread(descriptor, 2 * max_size, 0) == expected, context
            for start, end in list_extents(descriptor):
                unlisted[start:end] = bytes(end - start)
            assert unlisted == bytes(len(expected)), context
            assert allocated_bytes >= len(expected) - expected.count(0), (context, allocated_bytes)
    for descriptor in descriptors:
        os.close(descriptor)
    assert read_file(paths[1]) == read_file(f"{LOCAL}/{seed}"), seed
