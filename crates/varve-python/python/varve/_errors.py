"""The exceptions that the built-in subclasses of `OSError` lack."""

import os
from collections.abc import Sequence

from . import _native


class NotAppliedError(OSError):
    """A server was unavailable until the timeout. Nothing has changed, and the call may be repeated."""

    __module__ = "varve"


class OutcomeUnknownError(OSError):
    """The change may have been applied, or may be applied later. Only a `Request` can be repeated safely."""

    __module__ = "varve"


class RequestExpiredError(OutcomeUnknownError):
    """The request was acknowledged, or was unused for an hour. It may have been applied, but never will be from now on."""

    __module__ = "varve"


_ERROR_TYPES: dict[str, type[OSError]] = {
    "not_applied": NotAppliedError,
    "outcome_unknown": OutcomeUnknownError,
    "expired": RequestExpiredError,
}


def create_error(failure: _native.Failure, paths: Sequence[str | bytes]) -> OSError:
    """`OSError` itself selects the subclass of a refusal, such as `FileExistsError`."""
    arguments = [paths[0], None, paths[1]] if len(paths) == 2 else paths
    return _ERROR_TYPES.get(failure.kind, OSError)(failure.errno, failure.message or os.strerror(failure.errno), *arguments)
