"""Files in an S3 bucket, through fsspec. Credentials and the endpoint come from AWS's usual settings."""

import contextlib
from collections.abc import Iterator, Sequence
from typing import Any

from tenure._storage.base import Bytes, Storage

try:
    import s3fs
except ImportError as error:
    raise ImportError("An s3:// address needs s3fs on every machine: pip install 'tenure[s3]'.") from error


class Bucket(Storage):
    def read(self, path: str, start: int = 0, size: int | None = None) -> bytes:
        with self._at(path) as (s3, key):
            part = {} if size is None and not start else {"start": start, "end": size and start + size}
            data: bytes = b"" if size == 0 else s3.cat_file(key, **part)
            return data

    def write(self, path: str, *pieces: Bytes) -> None:
        with self._at(path) as (s3, key):
            s3.pipe_file(key, b"".join(pieces))

    def create(self, path: str, data: bytes) -> None:
        with self._at(path) as (s3, key):
            try:
                s3.pipe_file(key, data, mode="create")
            except OSError:
                # Servers word this refusal differently, and s3fs recognises only Amazon's wording.
                if s3.exists(key):
                    raise FileExistsError("It exists already.") from None
                raise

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
            for each in s3.find(key):
                s3.rm_file(each)

    @contextlib.contextmanager
    def _at(self, path: str) -> Iterator[tuple[Any, str]]:
        """Gives the file system and the key, and turns the client's many kinds of error into `OSError`."""
        address = f"{self.address}/{path}".rstrip("/")
        try:
            yield s3fs.S3FileSystem(use_listings_cache=False), address.removeprefix("s3://")
        except OSError as error:
            raise type(error)(f"{address}: {error.strerror or error}") from error
        except Exception as error:
            raise OSError(f"{address}: {error}") from error
