"""Makes the same random calls on a local directory and, in turns, on two mounts. Follows `prelude.py`."""
import random, struct

ACCESS_ACL, DEFAULT_ACL = "system.posix_acl_access", "system.posix_acl_default"
USERS = [(0, 0, []), (1001, 1001, [501]), (1002, 1002, [501, 502]), (1003, 502, [])]
PATHS = ["a", "b", "a/a", "a/b", "a/c", "b/a", "b/b", "a/a/a", "a/a/b"]


def encode_acl(entries: list[tuple[int, int, int]]) -> bytes:
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)


def choose_bits(generator: random.Random) -> int:
    return generator.choice([7, 7, generator.randrange(8)])


def choose_acl(generator: random.Random) -> bytes:
    users = [(2, uid) for uid in (1001, 1002, 1003) if generator.random() < 0.3]
    groups = [(8, gid) for gid in (501, 502, 1001) if generator.random() < 0.3]
    mask = [(16, -1)] * (bool(users or groups) or generator.random() < 0.3)
    tags = [(1, -1), *users, (4, -1), *groups, *mask, (32, -1)]
    return encode_acl([(tag, choose_bits(generator), number) for tag, number in tags])


def describe_inode(path: str) -> tuple:
    status = os.lstat(path)
    names = sorted(name for name in os.listxattr(path) if name.startswith("system."))
    return status.st_mode, status.st_uid, status.st_gid, [(name, os.getxattr(path, name)) for name in names]


def choose_call(generator: random.Random):
    """Returns a name and a function of two paths."""
    mode = generator.choice([0, 0, 0, 0o1000, 0o2000]) | sum(choose_bits(generator) << shift for shift in (0, 3, 6))
    acl, name = choose_acl(generator), generator.choice([ACCESS_ACL, DEFAULT_ACL])
    access, (uid, gid, _) = generator.randrange(1, 8), generator.choice(USERS)
    flags = generator.choice([os.O_RDONLY, os.O_WRONLY, os.O_RDWR]) | os.O_NONBLOCK
    calls = [
        (4, "mkdir", lambda path, _: os.mkdir(path, mode)),
        (2, "create", lambda path, _: os.close(os.open(path, os.O_CREAT | os.O_EXCL, mode))),
        (1, "mkfifo", lambda path, _: os.mkfifo(path, mode)),
        (6, "setxattr", lambda path, _: os.setxattr(path, name, acl)),
        (1, "removexattr", lambda path, _: os.removexattr(path, name)),
        (2, "chmod", lambda path, _: os.chmod(path, mode)),
        (1, "chown", lambda path, _: os.chown(path, uid, gid)),
        (4, "access", lambda path, _: os.access(path, access, effective_ids=True)),
        (3, "open", lambda path, _: os.close(os.open(path, flags))),
        (1, "listdir", lambda path, _: sorted(os.listdir(path))),
        (1, "utime", lambda path, _: os.utime(path)),
        (1, "user xattr", lambda path, _: os.setxattr(path, "user.a", b"1")),
        (4, "describe", lambda path, _: describe_inode(path)),
        (1, "link", os.link),
        (1, "rename", os.rename),
        (1, "unlink", lambda path, _: os.unlink(path)),
        (1, "rmdir", lambda path, _: os.rmdir(path)),
    ]
    return generator.choices(calls, [call[0] for call in calls])[0][1:]


def run_as_user(user: tuple[int, int, list[int]], function, top: str, paths: list[str]):
    os.chdir(top)
    os.setgroups(user[2]), os.setegid(user[1]), os.seteuid(user[0])
    try:
        return function(*paths)
    except OSError as error:
        return errno.errorcode[error.errno]
    finally:
        os.seteuid(0), os.setegid(0)


def compare_calls(seed: int, call_count: int) -> set:
    """Returns the results that are strings or flags."""
    generator, results = random.Random(seed), set()
    local, *mounts = [f"{top}/{seed}" for top in (os.environ["LOCAL"], FIRST, SECOND)]
    os.umask(0), os.mkdir(local), os.mkdir(mounts[0])
    os.setxattr(mounts[0], "user.varve.default_stripe_count", b"-1")
    for index in range(call_count):
        (name, function), user = choose_call(generator), generator.choice(USERS)
        paths = [generator.choice(PATHS[:generator.choice([2, 5, 9])]) for _ in range(2)]
        os.umask(generator.choice([0, 0o002, 0o022, 0o077]))
        expected, actual = (run_as_user(user, function, top, paths) for top in (local, generator.choice(mounts)))
        assert actual == expected, f"seed {seed}, call {index}: {name} {paths} as {user} gave {actual}, not {expected}"
        results |= {expected} if isinstance(expected, (str, bool)) else set()
    for path in PATHS:
        descriptions = [run_as_user(USERS[0], describe_inode, top, [path]) for top in (local, *mounts)]
        assert descriptions[1:] == descriptions[:-1], (seed, path, descriptions)
    return results
