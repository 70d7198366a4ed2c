import os
from collections.abc import Sequence
from pathlib import Path
from typing import Literal, final

from ._operations import Operation

__all__ = ["Failure", "FileStatus", "apply_changes", "prepare_request", "send_request", "stat_paths"]

@final
class Failure:
    kind: Literal["refused", "rejected", "not_applied", "outcome_unknown", "expired"]
    errno: int
    message: str | None

@final
class FileStatus:
    st_mode: int
    st_ino: int
    st_dev: int
    st_nlink: int
    st_uid: int
    st_gid: int
    st_size: int
    st_atime_ns: int
    st_mtime_ns: int
    st_ctime_ns: int

def apply_changes(operation: Operation, paths: Sequence[bytes], timeout: float) -> list[Failure | None]: ...
def prepare_request(operation: Operation, paths: Sequence[bytes], timeout: float) -> tuple[Path, str] | Failure: ...
def send_request(mount_point: str | os.PathLike[str], request: str, is_acknowledgement: bool, timeout: float) -> Failure | None: ...
def stat_paths(paths: Sequence[bytes], timeout: float) -> list[FileStatus | Failure | None]: ...
