"""Durable files at an address that the user gives: a shared folder, or a prefix in an S3 bucket.

A file appears whole or not at all, and survives a power cut once the call that wrote it has returned.
Every failure of the storage is an `OSError`. This package imports nothing else of tenure's.
"""

import os

from tenure._storage.base import Storage
from tenure._storage.folder import Folder

__all__ = ["Storage", "open_address"]


def open_address(address: str | os.PathLike[str]) -> Storage:
    """The storage at a folder's path or at `s3://bucket/prefix`. Nothing is read or made yet.

    Raises:
        ValueError: The address is neither.
        ImportError: It is a bucket's, and s3fs is not installed.
    """
    text = os.fspath(address)
    scheme, has_scheme, rest = text.partition("://")
    if text and not has_scheme:
        return Folder(os.path.abspath(os.path.expanduser(text)))
    if scheme == "s3" and rest.partition("/")[0]:
        from tenure._storage.bucket import Bucket

        return Bucket(text.rstrip("/"))
    raise ValueError(f"{text!r} is neither the path of a folder nor an address such as s3://bucket/prefix.")
