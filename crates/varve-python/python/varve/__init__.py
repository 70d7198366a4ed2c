"""Bulk and crash-safe metadata operations on a Varve mount.

Paths mean what they mean to `os`. Each call runs in the mount's process, with the caller's permissions and without the GIL.
`timeout` is the number of seconds for which each operation is retried while a server is unavailable.
The kernel resolves each distinct directory once, under the mount's timeout. A path outside a Varve mount gives `EOPNOTSUPP`.
Ctrl-C ends a call, with an unknown outcome for the changes in progress. Changes cause no `inotify` event.
"""

from ._bulk import link_many, mkdir_many, rename_many, stat_many, unlink_many
from ._errors import NotAppliedError, OutcomeUnknownError, RequestExpiredError
from ._operations import mkdir, rename
from ._requests import Request, prepare_link, prepare_mkdir, prepare_rename, prepare_unlink

__all__ = [
    "NotAppliedError",
    "OutcomeUnknownError",
    "Request",
    "RequestExpiredError",
    "link_many",
    "mkdir",
    "mkdir_many",
    "prepare_link",
    "prepare_mkdir",
    "prepare_rename",
    "prepare_unlink",
    "rename",
    "rename_many",
    "stat_many",
    "unlink_many",
]
