"""Changes that are applied at most once, however often and from whichever process they are submitted."""

import json
import os
import tempfile
from collections.abc import Sequence
from dataclasses import asdict, dataclass, field
from typing import Self

from . import _native
from ._errors import create_error
from ._operations import DEFAULT_TIMEOUT, Operation, PathArgument, create_mkdir, encode_paths

FILE_VERSION = 1
MAX_FILE_BYTES = 1 << 20


@dataclass(frozen=True)
class Request:
    """A change with its request ID, from one of the `prepare_*` functions. Only its user can submit it."""

    operation: str
    paths: tuple[str, ...]
    """The operands, as they were given. The change stays with their directories, even if those are moved."""
    mount_point: str
    """For a node that has the mount elsewhere, use `dataclasses.replace`."""
    encoded_request: str = field(repr=False)

    def submit(self, *, timeout: float = DEFAULT_TIMEOUT) -> None:
        """Applies the change unless that has happened. Each call returns, or raises, the same final result."""
        self._send_request(False, timeout)

    def acknowledge(self, *, timeout: float = DEFAULT_TIMEOUT) -> None:
        """Lets the server discard the result. A later `submit` raises `RequestExpiredError`."""
        self._send_request(True, timeout)

    def _send_request(self, is_acknowledgement: bool, timeout: float) -> None:
        failure = _native.send_request(self.mount_point, self.encoded_request, is_acknowledgement, timeout)
        if failure is not None:
            raise create_error(failure, self.paths)

    def save(self, path: PathArgument) -> None:
        """Creates the file `path` atomically and durably. Raises `FileExistsError` rather than replace another request."""
        directory = os.path.dirname(os.fsdecode(path)) or "."
        with tempfile.NamedTemporaryFile("w", dir=directory, prefix=".varve-request-") as file:
            json.dump({"version": FILE_VERSION, **asdict(self)}, file)
            file.flush()
            os.fsync(file.fileno())
            os.link(file.name, path)
        descriptor = os.open(directory, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)

    @classmethod
    def load(cls, path: PathArgument) -> Self:
        """Reads what `save` has written. Raises `ValueError` for any other contents."""
        with open(path, "rb") as file:
            contents = file.read(MAX_FILE_BYTES)
        message = f"{os.fsdecode(path)!r} is damaged, or not a request file of version {FILE_VERSION}"
        try:
            fields = json.loads(contents)
        except ValueError as error:
            raise ValueError(message) from error
        match fields:
            case {"operation": str(operation), "paths": [*paths], "mount_point": str(mount_point), "encoded_request": str(text)}:
                if fields.get("version") == FILE_VERSION:
                    return cls(operation, tuple(paths), mount_point, text)
        raise ValueError(message)


def prepare_request(operation: Operation, paths: Sequence[PathArgument], timeout: float) -> Request:
    texts = tuple(os.fsdecode(path) for path in paths)
    result = _native.prepare_request(operation, encode_paths(texts), timeout)
    if isinstance(result, _native.Failure):
        raise create_error(result, texts)
    return Request(operation.kind, texts, os.fspath(result[0]), result[1])


def prepare_mkdir(
    path: PathArgument, mode: int = 0o777, *, stripe_count: int | None = None, timeout: float = DEFAULT_TIMEOUT
) -> Request:
    """Returns the request for a `mkdir`, and changes nothing."""
    return prepare_request(create_mkdir(mode, stripe_count), [path], timeout)


def prepare_link(source: PathArgument, target: PathArgument, *, timeout: float = DEFAULT_TIMEOUT) -> Request:
    """Returns the request for a hard link to the file that `source` names now, and changes nothing."""
    return prepare_request(Operation("link"), [source, target], timeout)


def prepare_rename(
    source: PathArgument, target: PathArgument, *, replace: bool = True, timeout: float = DEFAULT_TIMEOUT
) -> Request:
    """Returns the request for a `rename`, and changes nothing."""
    return prepare_request(Operation("rename", replaces_target=replace), [source, target], timeout)


def prepare_unlink(path: PathArgument, *, timeout: float = DEFAULT_TIMEOUT) -> Request:
    """Returns the request for an unlink, and changes nothing."""
    return prepare_request(Operation("unlink"), [path], timeout)
