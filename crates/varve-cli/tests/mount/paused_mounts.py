"""Defines `start_observer`, a mount that can be paused or cut off. It follows prelude.py."""
import asyncio, socket, subprocess, tomllib


@contextlib.contextmanager
def run_in_background(function, *arguments):
    call = Call(function, *arguments)
    try:
        yield call.process_id
    finally:
        os.kill(call.process_id, signal.SIGKILL)
        call.wait_for_result()


@contextlib.contextmanager
def pause_process(process_id):
    os.kill(process_id, signal.SIGSTOP)
    try:
        wait_until(lambda: is_stopped(process_id))
        yield
    finally:
        os.kill(process_id, signal.SIGCONT)


async def copy_stream(reader, writer):
    with contextlib.closing(writer), contextlib.suppress(OSError):
        while data := await reader.read(1 << 16):
            writer.write(data)


async def forward_connections(listeners):
    for address, listener in listeners.items():
        async def forward_connection(reader, writer, address=address):
            server_reader, server_writer = await asyncio.open_connection(*address.rsplit(":", 1))
            await asyncio.gather(copy_stream(reader, server_writer), copy_stream(server_reader, writer))
        await asyncio.start_server(forward_connection, sock=listener)
    await asyncio.Event().wait()


@contextlib.contextmanager
def start_observer(program):
    """Yields the mount's path, its process ID and that of its proxy to the metadata servers."""
    config = open(f"{os.environ['CLUSTER']}/cluster.toml").read()
    addresses = [server["address"] for server in tomllib.loads(config)["metadata_servers"]]
    listeners = {address: socket.create_server(("127.0.0.1", 0)) for address in addresses}
    for address, listener in listeners.items():
        config = config.replace(f'"{address}"', f'"127.0.0.1:{listener.getsockname()[1]}"')
    config_path, root = f"{os.environ['CLUSTER']}/proxied.toml", f"{os.environ['LOCAL']}/observer"
    with open(config_path, "w") as file:
        file.write(config)
    os.mkdir(root)
    with run_in_background(lambda: asyncio.run(forward_connections(listeners))) as proxy_id:
        mount = subprocess.Popen([program, "mount", "--config", config_path, "--foreground", root])
        try:
            wait_until(lambda: os.path.ismount(root))
            yield root, mount.pid, proxy_id
        finally:
            mount.terminate()
            mount.wait()


def fill_caches(path):
    # This many walks also lease the attributes of each directory.
    for _ in range(50):
        os.stat(path)


def check_remote_changes(root):
    for index in range(8):
        os.makedirs(f"{index}/old/child")
        fill_caches(f"{root}/{index}/old/child")
        os.chmod(f"{index}/old", 0o710)
        assert os.stat(f"{root}/{index}/old").st_mode & 0o777 == 0o710
        fill_caches(f"{root}/{index}/old/child")
        os.rename(f"{index}/old", f"{index}/new")
        assert not os.path.exists(f"{root}/{index}/old/child")
        # The last request of this thread is then a lookup, and another process sends the next.
        os.close(os.open(f"{root}/{index}/new/child", os.O_PATH))
        os.rmdir(f"{index}/new/child")
        assert Call(os.open, f"{root}/{index}/new/child", os.O_PATH).wait_for_result() == "ENOENT"


def check_locally_moved_name(root):
    for index in range(8):
        for path in (f"source-{index}/old/child", f"target-{index}"):
            os.makedirs(path)
        os.stat(f"{root}/source-{index}/old/child")
        os.rename(f"{root}/source-{index}/old", f"{root}/target-{index}/moved")
        os.rename(f"target-{index}/moved", f"target-{index}/new")
        assert not os.path.exists(f"{root}/target-{index}/moved/child")


def check_change_during_pause(root, process_id):
    path = f"{root}/paused-{process_id}/old/child"
    os.makedirs(f"paused-{process_id}/old/child")

    def walk_path():
        while True:
            os.path.exists(path)

    with run_in_background(walk_path):
        fill_caches(path)
        with pause_process(process_id):
            os.rename(f"paused-{process_id}/old", f"paused-{process_id}/new")
            call = Call(os.stat, path)
            time.sleep(0.1)
        assert not any(os.path.exists(path) for _ in range(20))
        assert call.wait_for_result() == "ENOENT"
