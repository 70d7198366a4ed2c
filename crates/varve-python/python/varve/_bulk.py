"""Many operations in one call.

They run concurrently, each is atomic, and all are attempted. The result has one element for each. The first failure is then
raised, or with `return_exceptions` each is returned as its element. Two changes of one name raise `ValueError` before any starts.
"""

import os
import stat
from collections.abc import Iterable
from typing import Literal, TypeAlias, TypeVar, overload

from . import _native
from ._errors import create_error
from ._operations import DEFAULT_TIMEOUT, Operation, PathArgument, apply_changes, create_mkdir, encode_paths

Result = TypeVar("Result")
PathPairs: TypeAlias = Iterable[tuple[PathArgument, PathArgument]]


def list_paths(paths: Iterable[PathArgument]) -> list[str | bytes]:
    # Each character would otherwise be taken for a path.
    if isinstance(paths, str | bytes | os.PathLike):
        raise TypeError(f"expected an iterable of paths, not the single path {paths!r}")
    return [os.fspath(path) for path in paths]


def flatten_pairs(pairs: PathPairs) -> list[str | bytes]:
    paths: list[str | bytes] = []
    for pair in pairs:
        if isinstance(pair, str | bytes):
            raise TypeError(f"expected a pair of paths, not {pair!r}")
        source, target = pair
        paths += os.fspath(source), os.fspath(target)
    return paths


def check_results(results: list[Result], return_exceptions: bool) -> list[Result]:
    errors = [result for result in results if isinstance(result, OSError)]
    if errors and not return_exceptions:
        errors[0].add_note(f"{len(errors)} of {len(results)} operations failed, and the others succeeded")
        raise errors[0]
    return results


def mkdir_many(
    paths: Iterable[PathArgument],
    mode: int = 0o777,
    *,
    stripe_count: int | None = None,
    return_exceptions: bool = False,
    timeout: float = DEFAULT_TIMEOUT,
) -> list[OSError | None]:
    """Like `mkdir` for each path. The parents must exist before the call."""
    return check_results(apply_changes(create_mkdir(mode, stripe_count), list_paths(paths), timeout), return_exceptions)


def link_many(pairs: PathPairs, *, return_exceptions: bool = False, timeout: float = DEFAULT_TIMEOUT) -> list[OSError | None]:
    """Creates a hard link for each (source, target). It does not follow a source that is a symbolic link."""
    return check_results(apply_changes(Operation("link"), flatten_pairs(pairs), timeout), return_exceptions)


def rename_many(
    pairs: PathPairs, *, replace: bool = True, return_exceptions: bool = False, timeout: float = DEFAULT_TIMEOUT
) -> list[OSError | None]:
    """Like `rename` for each (source, target)."""
    operation = Operation("rename", replaces_target=replace)
    return check_results(apply_changes(operation, flatten_pairs(pairs), timeout), return_exceptions)


def unlink_many(
    paths: Iterable[PathArgument], *, return_exceptions: bool = False, timeout: float = DEFAULT_TIMEOUT
) -> list[OSError | None]:
    """Like `os.unlink` for each path."""
    return check_results(apply_changes(Operation("unlink"), list_paths(paths), timeout), return_exceptions)


def convert_status(status: _native.FileStatus) -> os.stat_result:
    times = status.st_atime_ns, status.st_mtime_ns, status.st_ctime_ns
    parts = [divmod(time, 10**9) for time in times]
    fields = status.st_mode, status.st_ino, status.st_dev, status.st_nlink, status.st_uid, status.st_gid, status.st_size
    float_times = [seconds + nanoseconds * 1e-9 for seconds, nanoseconds in parts]
    return os.stat_result((*fields, *[seconds for seconds, _ in parts], *float_times, *times))


@overload
def stat_many(
    paths: Iterable[PathArgument], *, follow_symlinks: bool = ..., return_exceptions: Literal[False] = ..., timeout: float = ...
) -> list[os.stat_result]: ...
@overload
def stat_many(
    paths: Iterable[PathArgument], *, follow_symlinks: bool = ..., return_exceptions: bool, timeout: float = ...
) -> list[os.stat_result | OSError]: ...
def stat_many(
    paths: Iterable[PathArgument],
    *,
    follow_symlinks: bool = True,
    return_exceptions: bool = False,
    timeout: float = DEFAULT_TIMEOUT,
) -> list[os.stat_result] | list[os.stat_result | OSError]:
    """Like `os.stat` for each path. `st_blocks`, `st_blksize` and `st_rdev` may be `None`."""
    path_list = list_paths(paths)
    results: list[os.stat_result | OSError] = []
    for path, status in zip(path_list, _native.stat_paths(encode_paths(path_list), timeout), strict=True):
        if isinstance(status, _native.Failure):
            results.append(create_error(status, [path]))
        elif status is not None and not (follow_symlinks and stat.S_ISLNK(status.st_mode)):
            results.append(convert_status(status))
        else:
            try:
                results.append(os.stat(path, follow_symlinks=follow_symlinks))
            except OSError as error:
                results.append(error)
    return check_results(results, return_exceptions)
