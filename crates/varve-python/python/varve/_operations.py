"""The kinds of change, and the calls that apply one."""

import os
import re
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Literal, TypeAlias

from . import _native
from ._errors import create_error

PathArgument: TypeAlias = str | bytes | os.PathLike[str] | os.PathLike[bytes]

DEFAULT_TIMEOUT = 30.0


@dataclass(frozen=True)
class Operation:
    kind: Literal["mkdir", "link", "rename", "unlink"]
    mode: int = 0
    umask: int = 0
    stripe_count: int | None = None
    replaces_target: bool = False


def create_mkdir(mode: int, stripe_count: int | None) -> Operation:
    if not 0 <= mode <= 0o7777:
        raise ValueError(f"mode is {mode:#o}, not from 0 to 0o7777")
    if stripe_count is not None and stripe_count != -1 and not 0 < stripe_count < 1 << 15:
        raise ValueError(f"stripe_count is {stripe_count}, not -1 or a count of shards")
    # `os.umask` can read the mask only by changing it, which other threads would see.
    (umask,) = re.findall(rb"^Umask:\s*(\d+)", Path("/proc/thread-self/status").read_bytes(), re.MULTILINE)
    # Like mkdir(2), it ignores the setuid and setgid bits.
    return Operation("mkdir", mode & 0o1777, int(umask, 8), stripe_count)


def encode_paths(paths: Sequence[str | bytes]) -> list[bytes]:
    encoded_paths = [os.fsencode(path) for path in paths]
    if b"\0" in b"".join(encoded_paths):
        raise ValueError("embedded null byte")
    return encoded_paths


def apply_changes(operation: Operation, paths: Sequence[str | bytes], timeout: float) -> list[OSError | None]:
    """`paths` has the operands of all changes, one change after another."""
    failures = _native.apply_changes(operation, encode_paths(paths), timeout)
    operand_count = len(paths) // max(len(failures), 1)
    return [
        None if failure is None else create_error(failure, paths[index * operand_count : (index + 1) * operand_count])
        for index, failure in enumerate(failures)
    ]


def mkdir(path: PathArgument, mode: int = 0o777, *, stripe_count: int | None = None, timeout: float = DEFAULT_TIMEOUT) -> None:
    """Creates a directory on `stripe_count` shards: -1 for up to 16 reachable ones, `None` for the parent's default."""
    (error,) = apply_changes(create_mkdir(mode, stripe_count), [os.fspath(path)], timeout)
    if error is not None:
        raise error


def rename(source: PathArgument, target: PathArgument, *, replace: bool = True, timeout: float = DEFAULT_TIMEOUT) -> None:
    """Renames atomically. Without `replace`, an existing `target` raises `FileExistsError`."""
    (error,) = apply_changes(Operation("rename", replaces_target=replace), [os.fspath(source), os.fspath(target)], timeout)
    if error is not None:
        raise error
