#!/usr/bin/env python3
"""Moves a run into the archive, and links its files into an index. After a crash, run it again with the same arguments."""

import argparse
import contextlib
import os
from pathlib import Path

import varve


def move_run(run: Path, target: Path) -> None:
    """Moves `run` once, even if a later run has taken its name. The request file remains as the record of that."""
    request_path = target.with_name(f".{target.name}.request")
    if not request_path.exists():
        with contextlib.suppress(FileExistsError):
            varve.prepare_rename(run, target, replace=False).save(request_path)
    request = varve.Request.load(request_path)
    if request.paths != (str(run), str(target)):
        raise SystemExit(f"{request_path} is the request for {request.paths}")
    try:
        request.submit()
    except varve.RequestExpiredError:
        # The result is gone, but the request can no longer be applied, so the namespace shows its outcome.
        if not target.exists():
            request_path.unlink()
            move_run(run, target)
    except (FileExistsError, FileNotFoundError):
        # Each further submission would get this result too.
        request_path.unlink()
        raise


def index_run(run: Path, index: Path) -> int:
    """Links each file of `run` into `index`, and returns their count. An earlier attempt may have linked some."""
    with contextlib.suppress(FileExistsError):
        varve.mkdir(index, stripe_count=-1)
    with os.scandir(run) as entries:
        pairs = [(entry.path, index / f"{run.name}.{entry.name}") for entry in entries if entry.is_file(follow_symlinks=False)]
    results = varve.link_many(pairs, return_exceptions=True)
    failures = [(pair, error) for pair, error in zip(pairs, results, strict=True) if error is not None]
    statuses = varve.stat_many([path for pair, error in failures if isinstance(error, FileExistsError) for path in pair])
    inodes = (status.st_ino for status in statuses)
    for _, error in failures:
        if not isinstance(error, FileExistsError) or next(inodes) != next(inodes):
            raise error
    return len(pairs)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ["run", "archive", "index"]:
        parser.add_argument(name, type=lambda text: Path(text).absolute())
    arguments = parser.parse_args()
    target = arguments.archive / arguments.run.name
    if not target.with_name(f".{target.name}.request").exists() and target.exists():
        raise SystemExit(f"{target} exists")
    move_run(arguments.run, target)
    print(f"published {target}, and indexed {index_run(target, arguments.index)} files")


if __name__ == "__main__":
    main()
