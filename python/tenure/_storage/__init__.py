"""Durable files at an address that the user gives: a shared folder, or a prefix in an S3 bucket.

A file appears whole or not at all, and survives a power cut once the call that wrote it has returned.
Every failure of the storage is an `OSError`. This package imports nothing else of tenure's.
"""

import os

from tenure._storage.base import Storage
from tenure._storage.folder import Folder

__all__ = ["Storage", "absolute", "open_address"]


def open_address(address: str | os.PathLike[str]) -> Storage:
    """The storage at a folder's path or at `s3://bucket/prefix`. Nothing is read or made yet.

    Raises:
        ValueError: The address is neither.
        ImportError: It is a bucket's, and s3fs is not installed.
    """
    if (text := absolute(address)).startswith("/"):
        return Folder(text)
    from tenure._storage.bucket import Bucket

    return Bucket(text)


def absolute(address: str | os.PathLike[str]) -> str:
    """The address as any other process would need it. Raises `ValueError` if it is of an unknown kind."""
    text = os.fspath(address)
    scheme, has_scheme, rest = text.partition("://")
    if text and not has_scheme:
        return os.path.abspath(os.path.expanduser(text))
    if scheme == "s3" and rest.partition("/")[0]:
        return text.rstrip("/")
    raise ValueError(f"{text!r} is neither the path of a folder nor an address such as s3://bucket/prefix.")
