"""Keeps the cluster's secret and this user's key out of the folders that are sent elsewhere, or stored."""

import contextlib
import os
import re
from collections.abc import Mapping

_FILE = "/.config/tenure/token"
_FEWEST_BYTES = 20
"""A shorter secret could be in any file by chance."""
_LARGEST_COPY_BYTES = 16384
_LINE_OF_KEY = re.compile(rb"PRIVATE KEY-----\s+(\S+)")
"""The first. In a key of any kind, a part of it is random."""


class Secrets:
    """That of the variable and that of the file, which may be for two clusters."""

    def __init__(self) -> None:
        found = (
            os.fsencode(os.environ.get("TENURE_TOKEN", "")).strip(),
            _text(os.path.expanduser(f"~{_FILE}")),
        )
        identity = _text(os.environ.get("TENURE_IDENTITY", ""))
        # A secret has two lines while it is being changed.
        parts = [line.strip() for it in found for line in it.splitlines()] + _LINE_OF_KEY.findall(identity)[
            :1
        ]
        self._secrets = [it for it in parts if len(it) >= _FEWEST_BYTES]
        self._whole_files = {*self._secrets, *(it for it in (*found, identity) if len(it) >= _FEWEST_BYTES)}

    def leave_out(self, files: Mapping[str, str]) -> dict[str, str]:
        """Without the token file, the identity file and their copies. Nothing on the cluster needs those."""
        return {name: path for name, path in files.items() if not self._is_token(path)}

    def refuse_in(self, name: str, content: bytes) -> None:
        """A file that has more than the secret may be needed, so it is not left out silently."""
        if any(it in content for it in self._secrets):
            raise ValueError(
                f"{name} has the cluster's secret or your key, which must not travel; take it out of that "
                "file, or leave the file out with .gitignore"
            )

    def _is_token(self, path: str) -> bool:
        return bool(text := _text(path)) and (
            text in self._whole_files or path.endswith(_FILE) or os.path.realpath(path).endswith(_FILE)
        )


def _text(path: str) -> bytes:
    with contextlib.suppress(OSError):
        if 0 < os.path.getsize(path) <= _LARGEST_COPY_BYTES:
            with open(path, "rb") as file:
                return file.read().strip()
    return b""
