"""Follows `contents.py` in the scripts of `monitoring.rs`."""
import json, re, socket, subprocess, urllib.parse, urllib.request

VARVE, LOCAL, CLUSTER = os.environ["VARVE"], os.environ["LOCAL"], os.environ["CLUSTER"]
MOUNT_POINT = f"{LOCAL}/mount"


def find_free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


def fetch_text(address: str, path: str) -> str:
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{address}{path}") as response:
        return response.read().decode()


def mount_cluster(*options: str) -> None:
    os.makedirs(MOUNT_POINT, exist_ok=True)
    subprocess.run([VARVE, "mount", "--config", f"{CLUSTER}/cluster.toml", *options, MOUNT_POINT], check=True)


def run_job(job_id: int, name: bytes, metrics_address: str) -> None:
    """Writes 3 MiB and reads 2 MiB, after the mount has learned the job of the process."""
    if child_id := os.fork():
        assert os.waitpid(child_id, 0)[1] == 0
        return
    script = f"""
import os, urllib.request
opener = urllib.request.build_opener(urllib.request.ProxyHandler({{}}))
while b'_count{{job_id="{job_id}",kind="metadata_read"}} ' not in (text := opener.open("http://{metrics_address}/metrics").read()) \\
        or b'_count{{job_id="{job_id}",kind="metadata_read"}} 0' in text:
    os.stat("{MOUNT_POINT}")
descriptor = os.open("{MOUNT_POINT}/{job_id}", os.O_RDWR | os.O_CREAT)
assert os.write(descriptor, bytes(3 << 20)) == 3 << 20
os.fsync(descriptor)
assert len(os.pread(descriptor, 2 << 20, 0)) == 2 << 20
"""
    os.execvpe("python3", ["python3", "-c", script], {**os.environb, b"SLURM_JOB_ID": b"%d" % job_id, b"SLURM_JOB_NAME": name})


@contextlib.contextmanager
def run_process(*command: str):
    with subprocess.Popen(command) as process:
        try:
            yield
        finally:
            process.kill()
