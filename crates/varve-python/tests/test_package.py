"""Runs in a mount of a test cluster: see `varve-cli/tests/mount/python.rs`."""

import dataclasses
import errno
import json
import multiprocessing
import os
import pickle
import signal
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import varve

FIRST, SECOND, LOCAL = (Path(os.environ[name]) for name in ["FIRST", "SECOND", "LOCAL"])
EXAMPLE = Path(__file__).parent.parent / "examples/publish_run.py"
USER_ID = 1002


def run_varve(*arguments: str | Path) -> str:
    return subprocess.run([os.environ["VARVE"], *arguments], check=True, stdout=subprocess.PIPE, text=True).stdout


def create_files(directory: str, count: int) -> list[Path]:
    os.makedirs(directory, exist_ok=True)
    paths = [Path(directory, str(index)) for index in range(count)]
    for path in paths:
        os.mknod(path)
    return paths


def get_errno(call: Callable[..., object], *arguments: object) -> int | None:
    try:
        call(*arguments)
    except OSError as error:
        return error.errno
    return None


def link_in_child(index: int) -> None:
    varve.link_many([("files/0", f"child-{index}")])


class MountTest(unittest.TestCase):
    def setUp(self) -> None:
        os.chdir(tempfile.mkdtemp(dir=FIRST))
        self.second = SECOND / Path.cwd().name


class Operations(MountTest):
    def test_bulk_changes_are_visible_on_another_mount(self) -> None:
        (source,) = create_files("run", 1)
        varve.mkdir("index", stripe_count=-1)
        names = [f"index/{index}" for index in range(3000)]
        self.assertEqual(varve.link_many((source, name) for name in names), [None] * 3000)
        varve.rename_many((name, os.fsencode(name) + b"\xff") for name in names[:100])
        varve.unlink_many(names[100:])
        self.assertEqual(set(os.listdir(os.fsencode(self.second / "index"))), {b"%d\xff" % index for index in range(100)})
        self.assertEqual((self.second / source).stat().st_nlink, 101)

    def test_directories_that_another_mount_has_moved_are_usable(self) -> None:
        os.mkdir("archive")
        names = ["first", "second", "third"]
        for name in names:
            os.mkdir(name)
            self.addCleanup(os.close, os.open(name, os.O_PATH))
            os.rename(self.second / name, self.second / "archive" / name)
        # A thread whose previous walk has ended at a moved directory gets an alias for the next one.
        varve.mkdir_many(f"archive/{name}/child" for name in names)
        self.assertEqual([os.listdir(self.second / "archive" / name) for name in names], [["child"]] * 3)

    def test_name_with_a_trailing_slash_stays_in_its_resolved_directory(self) -> None:
        os.makedirs("run/output")
        # The last operation starts only when many others have finished.
        other_pairs = [(f"missing-{index}", f"new-{index}") for index in range(6000)]
        pairs = [("run", "moved"), *other_pairs, ("run/output/", "run/renamed/")]
        self.assertIsNone(varve.rename_many(pairs, return_exceptions=True)[-1])
        self.assertEqual(os.listdir("moved"), ["renamed"])

    def test_mkdir_has_its_stripe_count_and_the_umask(self) -> None:
        self.addCleanup(os.umask, os.umask(0o027))
        varve.mkdir_many(["a", "b/"], stripe_count=3)
        self.assertEqual(len(json.loads(run_varve("layout", "--json", "b"))["servers"]), 3)
        self.assertEqual(os.stat("a").st_mode & 0o7777, 0o750)

    def test_stat_equals_that_of_the_kernel(self) -> None:
        Path("file").write_bytes(b"contents")
        os.mkfifo("fifo")
        os.mkdir("directory")
        os.symlink(Path.cwd() / "file", "symlink")
        paths = ["file", "fifo", "directory", "directory/", "symlink", ".", "directory/..", FIRST, LOCAL, self.second / "file"]
        for follow_symlinks in [False, True]:
            for path, status in zip(paths, varve.stat_many(paths, follow_symlinks=follow_symlinks), strict=True):
                expected = os.stat(path, follow_symlinks=follow_symlinks)
                self.assertEqual((status, status.st_mtime, status.st_ctime_ns), (expected, expected.st_mtime, expected.st_ctime_ns))

    def test_errors_equal_those_of_the_kernel(self) -> None:
        create_files("directory", 1)
        os.mknod("file")
        os.symlink(Path.cwd() / "directory", "symlink")
        paths = ["missing", "missing/x", "file/", "file/x", "directory", "symlink/", "directory/.", "directory/..", "x" * 256, ""]
        for path in paths:
            with self.subTest(path):
                self.assertEqual(get_errno(varve.unlink_many, [path]), get_errno(os.unlink, path))
                self.assertEqual(get_errno(varve.stat_many, [path]), get_errno(os.stat, path))
                self.assertEqual(get_errno(varve.link_many, [(path, "new")]), get_errno(os.link, path, "new"))
                if path != "missing":
                    self.assertEqual(get_errno(varve.mkdir, path), get_errno(os.mkdir, path))
                    self.assertEqual(get_errno(varve.rename, "file", path), get_errno(os.rename, "file", path))
        self.assertEqual(get_errno(varve.rename, "file", self.second / "other"), errno.EXDEV)
        self.assertEqual(get_errno(varve.mkdir, LOCAL / "other"), errno.EOPNOTSUPP)
        varve.unlink_many(["symlink/0"])
        self.assertEqual(os.listdir("directory"), [])

    def test_snapshot_is_readable_and_its_changes_give_erofs(self) -> None:
        os.mknod("file")
        run_varve("snapshot", "create", "saved")
        directory = FIRST / ".snapshots/saved" / Path.cwd().name
        file = directory / "file"
        self.assertEqual(varve.stat_many([file]), [file.stat()])
        for call, *arguments in [
            (varve.mkdir, directory / "new"),
            (varve.mkdir, FIRST / ".snapshots/new"),
            (varve.unlink_many, [file]),
            (varve.rename, file, "new"),
            (varve.rename, "file", directory / "new"),
            (varve.link_many, [(file, "new")]),
        ]:
            with self.subTest(call=call.__name__, arguments=arguments):
                self.assertEqual(get_errno(call, *arguments), errno.EROFS)

    def test_all_operations_are_attempted_and_each_failure_names_its_paths(self) -> None:
        create_files("files", 3)
        pairs = [("files/0", "files/1"), ("missing", "a"), ("files/2", "b")]
        with self.assertRaises(FileExistsError) as context:
            varve.rename_many(pairs, replace=False)
        self.assertEqual((context.exception.filename, context.exception.filename2), pairs[0])
        self.assertTrue(os.path.exists("b"))
        results = varve.unlink_many(["a", "b"], return_exceptions=True)
        self.assertEqual([type(result) for result in results], [FileNotFoundError, type(None)])

    def test_bad_input_changes_nothing(self) -> None:
        create_files(".", 2)
        for error_type, call in [
            (TypeError, lambda: varve.unlink_many("01")),
            (TypeError, lambda: varve.rename_many(["01"])),
            (TypeError, lambda: varve.unlink_many(["0", 1])),
            (ValueError, lambda: varve.unlink_many(["0", "1\0"])),
            (ValueError, lambda: varve.unlink_many(["0"], timeout=0)),
            (ValueError, lambda: varve.rename_many([("0", "1"), (self.second / "1", self.second / "2")])),
            (ValueError, lambda: varve.link_many([("0", "2"), ("1", "./2")])),
            (ValueError, lambda: varve.mkdir("2", stripe_count=0)),
            (ValueError, lambda: varve.Request.load("0")),
        ]:
            self.assertRaises(error_type, call)
        self.assertEqual(varve.link_many([]), [])
        self.assertEqual(sorted(os.listdir()), ["0", "1"])

    def test_call_has_the_present_user(self) -> None:
        create_files("files", 1)
        os.chmod(".", 0o777)
        os.seteuid(USER_ID)
        self.addCleanup(os.seteuid, 0)
        varve.mkdir("own")
        self.assertEqual(os.stat("own").st_uid, USER_ID)
        self.assertRaises(PermissionError, varve.unlink_many, ["files/0"])

    def test_relative_path_needs_no_search_permission_above_it(self) -> None:
        os.makedirs("private/shared/child")
        os.chmod("private", 0o700)
        os.chmod("private/shared", 0o777)
        absolute_path = Path.cwd() / "private/shared/other"
        os.chdir("private/shared/child")
        os.seteuid(USER_ID)
        self.addCleanup(os.seteuid, 0)
        varve.mkdir("../own")
        varve.rename("../own/", "../renamed")
        self.assertEqual(sorted(os.listdir("..")), ["child", "renamed"])
        for path in ["new", "../../new", absolute_path]:
            self.assertRaises(PermissionError, varve.mkdir, path)

    def test_children_of_a_fork_work_while_a_thread_is_in_a_call(self) -> None:
        paths = create_files("files", 10)
        is_done = threading.Event()

        def stat_files() -> None:
            while not is_done.is_set():
                varve.stat_many(paths)

        thread = threading.Thread(target=stat_files)
        thread.start()
        try:
            with multiprocessing.get_context("fork").Pool(4, maxtasksperchild=1) as pool:
                pool.map(link_in_child, range(16), chunksize=1)
        finally:
            is_done.set()
            thread.join()
        self.assertEqual(varve.stat_many(paths)[0].st_nlink, 17)


class CoveredMounts(MountTest):
    def test_cluster_that_covers_the_mount_is_not_changed(self) -> None:
        other_file = Path(os.environ["OTHER_MOUNT"], "file")
        other_file.touch()
        (FIRST / "file").touch()
        script = 'mount --bind "$OTHER_MOUNT" "$FIRST"; "$0" -c "import varve; varve.unlink_many([\'file\'])"'
        result = subprocess.run(["unshare", "--mount", "sh", "-ec", script, sys.executable], cwd=FIRST, capture_output=True, check=False)
        self.assertIn(b"another mount covers", result.stderr)
        self.assertTrue(other_file.exists())


class Requests(MountTest):
    def test_saved_request_is_applied_once_through_any_mount(self) -> None:
        os.mkdir("run")
        request = varve.prepare_rename("run", "published")
        request.save("request")
        self.assertRaises(FileExistsError, request.save, "request")
        self.assertEqual(sorted(os.listdir()), ["request", "run"])
        request.submit()
        os.mkdir("run")
        dataclasses.replace(varve.Request.load("request"), mount_point=str(SECOND)).submit()
        self.assertEqual(sorted(os.listdir()), ["published", "request", "run"])
        request.acknowledge()
        with self.assertRaises(varve.RequestExpiredError) as context:
            pickle.loads(pickle.dumps(request)).submit()
        self.assertIsInstance(pickle.loads(pickle.dumps(context.exception)), varve.OutcomeUnknownError)

    def test_each_kind_of_request_repeats_its_result(self) -> None:
        os.mknod("file")
        requests = [varve.prepare_mkdir("directory"), varve.prepare_link("file", "link"), varve.prepare_unlink("file")]
        for request in requests * 2:
            request.submit()
        self.assertEqual(sorted(os.listdir()), ["directory", "link"])

    def test_example_finishes_after_a_crash_at_each_step(self) -> None:
        os.mkdir("archive")
        crash_points = ["Request.save", "Request.submit", "mkdir", "link_many"]
        for index, (name, is_expired) in enumerate([(name, False) for name in crash_points] + [(crash_points[0], True)]):
            run = f"run-{index}"
            create_files(run, 20)
            script = f"""
import os, runpy, varve
original = varve.{name}
def call_and_crash(*arguments, **options):
    original(*arguments, **options)
    os._exit(9)
varve.{name} = call_and_crash
runpy.run_path({str(EXAMPLE)!r}, run_name="__main__")"""
            arguments = [run, "archive", f"index-{index}"]
            self.assertEqual(subprocess.run([sys.executable, "-c", script, *arguments], check=False).returncode, 9)
            if is_expired:
                varve.Request.load(f"archive/.{run}.request").acknowledge()
            for _ in range(2):
                subprocess.run([sys.executable, EXAMPLE, *arguments], check=True)
                # The next run takes the name, and must stay there.
                os.makedirs(f"{run}/next", exist_ok=True)
            self.assertEqual({path.stat().st_nlink for path in Path("archive", run).iterdir()}, {2})
            self.assertEqual(len(os.listdir(f"index-{index}")), 20)


class Outages(MountTest):
    """The cluster has one replica, and its root is on servers 0 and 1."""

    @contextmanager
    def pause_server(self) -> Iterator[None]:
        pid = int(Path(os.environ["CLUSTER"], "mds-2.pid").read_text())
        os.kill(pid, signal.SIGSTOP)
        try:
            while any(path.read_text().rsplit(") ")[-1][0] != "T" for path in Path(f"/proc/{pid}/task").glob("*/stat")):
                os.sched_yield()
            yield
        finally:
            os.kill(pid, signal.SIGCONT)

    def setUp(self) -> None:
        self.directory = FIRST / self.id()
        run_varve("mkdir", "--servers", "0", self.directory)
        os.chdir(self.directory)
        run_varve("mkdir", "--servers", "2", "remote")
        os.mknod("remote/file")
        os.rename("remote/file", "file")

    def test_timeout_is_reported_and_a_request_then_succeeds(self) -> None:
        request = varve.prepare_link("file", "link")
        with self.pause_server():
            self.assertRaises((varve.NotAppliedError, varve.OutcomeUnknownError), request.submit, timeout=0.5)
        request.submit(timeout=300)
        self.assertEqual(os.stat("file").st_nlink, 2)

    def test_waiting_call_releases_the_gil_and_is_interrupted_by_a_signal(self) -> None:
        main_thread = threading.get_ident()

        def interrupt_call() -> None:
            # This thread runs only while the call, which cannot finish, has released the GIL.
            while sys._current_frames()[main_thread].f_code.co_name != "apply_changes":
                time.sleep(0.001)
            signal.pthread_kill(main_thread, signal.SIGINT)

        self.addCleanup(signal.signal, signal.SIGINT, signal.signal(signal.SIGINT, signal.default_int_handler))
        self.addCleanup(sys.setswitchinterval, sys.getswitchinterval())
        sys.setswitchinterval(1000)
        with self.pause_server():
            threading.Thread(target=interrupt_call).start()
            self.assertRaises(KeyboardInterrupt, varve.unlink_many, ["file"], timeout=3600)


if __name__ == "__main__":
    unittest.main()
