"""Becomes an ordinary user, and mounts through fusermount3. It follows races.py."""
import atexit, concurrent.futures.thread, pwd, stat, struct, subprocess

CLONE_NEWNS, PR_SET_DUMPABLE = 0x20000, 4
LOCAL, CLUSTER = os.environ["LOCAL"], os.environ["CLUSTER"]
MOUNT = f"{LOCAL}/mount"
# fusermount3 needs a user name.
USER_ID = pwd.getpwnam("nobody").pw_uid


def set_traceable(is_traceable):
    assert LIBC.prctl(PR_SET_DUMPABLE, ctypes.c_ulong(is_traceable)) == 0


def permit_tracing() -> None:
    """Yama may hide a caller from all but its ancestors. Without Yama, this call fails."""
    PR_SET_PTRACER, PR_SET_PTRACER_ANY = 0x59616D61, ctypes.c_ulong(-1)
    LIBC.prctl(PR_SET_PTRACER, PR_SET_PTRACER_ANY)


assert LIBC.unshare(CLONE_NEWNS) == 0
subprocess.run(["mount", "--make-rslave", "/"], check=True)
subprocess.run(["mount", "-t", "tmpfs", "none", LOCAL], check=True)
# On a host, udev gives the device this mode.
os.mknod(f"{LOCAL}/fuse", stat.S_IFCHR, os.stat("/dev/fuse").st_rdev), os.chmod(f"{LOCAL}/fuse", 0o666)
create_file(f"{LOCAL}/varve")
for source, target in ((f"{LOCAL}/fuse", "/dev/fuse"), (VARVE, f"{LOCAL}/varve")):
    subprocess.run(["mount", "--bind", source, target], check=True)
os.chown(f"{CLUSTER}/client.pem", USER_ID, USER_ID)
become_user(USER_ID), set_traceable(True)
os.mkdir(MOUNT)
subprocess.run([f"{LOCAL}/varve", "mount", "--config", f"{CLUSTER}/cluster.toml", MOUNT], check=True)
atexit.register(subprocess.run, ["fusermount3", "-u", "-z", MOUNT], check=True)
