"""Files in an S3 bucket, through fsspec. Credentials and the endpoint come from AWS's usual settings."""

import asyncio
import contextlib
import contextvars
import errno
import functools
import os
import re
import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, BinaryIO

from tenure._storage.base import Bytes, Storage

try:
    import s3fs
    from aiobotocore.session import AioSession
except ImportError as error:
    raise ImportError("An s3:// address needs s3fs on every machine: pip install 'tenure[s3]'.") from error

_DELETIONS_PER_REQUEST = 1000
_KINDS_KEPT = FileNotFoundError, FileExistsError, PermissionError

_is_creating = contextvars.ContextVar("is_creating", default=False)
"""The client's event loop runs each request in a copy of its caller's context."""


class Bucket(Storage):
    def read(self, path: str, start: int = 0, size: int | None = None) -> bytes:
        with self._at(path) as (s3, key):
            try:
                data: bytes = (
                    b"" if size == 0 else s3.cat_file(key, start=start or None, end=size and start + size)
                )
            except OSError as error:
                if error.errno != errno.EINVAL or s3.size(key) > start:
                    raise
                return b""  # S3 refuses a range that starts past the end.
            return data

    def write(self, path: str, *pieces: Bytes) -> None:
        with self._at(path) as (s3, key):
            s3.pipe_file(key, b"".join(pieces))

    def upload(self, path: str, source: BinaryIO) -> None:
        with self._at(path) as (s3, key):
            s3.put_file(f"/proc/self/fd/{source.fileno()}", key)

    def create(self, path: str, data: bytes) -> None:
        with self._at(path) as (s3, key):
            outer = _is_creating.set(True)
            try:
                s3.pipe_file(key, data)
            except OSError:
                # Servers word this refusal differently, and s3fs recognises only Amazon's wording.
                if s3.exists(key):
                    raise FileExistsError("It exists already.") from None
                raise
            finally:
                _is_creating.reset(outer)

    def names(self, folder: str = "") -> Sequence[str]:
        with self._at(folder) as (s3, key):
            try:
                found = s3.ls(key, detail=False)
            except FileNotFoundError:
                return []
        return sorted({it.removeprefix(f"{key}/") for it in found if it.startswith(f"{key}/")} - {""})

    def remove(self, path: str) -> None:
        with self._at(path) as (s3, key):
            # `rm` would take a `*` or a `[` in the address for a pattern, and remove other files.
            files = [{"Key": it.partition("/")[2]} for it in s3.find(key)]
            for at in range(0, len(files), _DELETIONS_PER_REQUEST):
                some = {"Objects": files[at : at + _DELETIONS_PER_REQUEST], "Quiet": True}
                answer = s3.call_s3("delete_objects", Bucket=key.partition("/")[0], Delete=some)
                if errors := answer.get("Errors"):
                    raise OSError(errors[0].get("Message"))

    @contextlib.contextmanager
    def _at(self, path: str) -> Iterator[tuple[Any, str]]:
        """Gives the file system and the key, and turns the client's many kinds of error into `OSError`."""
        # A key is UTF-8, and a file's name need not be. s3fs would cut off what looks like a version.
        escaped = re.sub("[\udc80-\udcff]|[?](?=versionId=)", lambda it: f"%{ord(it[0]) & 0xFF:X}", path)
        address = f"{self.address}/{escaped}".rstrip("/")
        try:
            yield _file_system(os.getpid()), address.removeprefix("s3://")
        except Exception as error:
            # The client's own classes take other arguments, even those that are an `OSError`.
            kind = next((it for it in _KINDS_KEPT if isinstance(error, it)), OSError)
            why = getattr(error, "strerror", None) or str(error) or type(error).__name__
            raise kind(f"{address}: {why}") from error


class _Inline(ThreadPoolExecutor):
    """Makes each call at once. A real pool refuses calls as Python exits, and a driver still writes then."""

    def submit(self, function: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Future[Any]:
        future = Future[Any]()
        try:
            future.set_result(function(*args, **kwargs))
        except Exception as error:
            future.set_exception(error)
        return future


class _FileSystem(s3fs.S3FileSystem):  # type: ignore[misc]
    @staticmethod
    def close_session(*_: object) -> None:
        """s3fs calls this from `atexit`, and would break the writes that a driver is still making."""


@functools.cache
def _file_system(pid: int) -> Any:
    """It has an event loop of its own, which leaves the program's use of fsspec as it is."""
    loop = asyncio.SelectorEventLoop()
    loop.set_default_executor(_Inline())
    loop.set_exception_handler(_unless_left_open)
    threading.Thread(target=loop.run_forever, name="tenure-s3", daemon=True).start()
    (session := AioSession()).register("before-call.s3", _refuse_to_replace)
    return _FileSystem(loop=loop, session=session, use_listings_cache=False, skip_instance_cache=True)


def _refuse_to_replace(model: Any, params: dict[str, Any], **_: object) -> None:
    """s3fs has a mode for this, but silently drops the header with a botocore older than 1.35.2."""
    if _is_creating.get() and model.name in ("PutObject", "CompleteMultipartUpload"):
        params["headers"]["If-None-Match"] = "*"


def _unless_left_open(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """The connections are open for as long as the process lives. The client complains of that as it ends."""
    if not context["message"].startswith("Unclosed "):
        loop.default_exception_handler(context)
