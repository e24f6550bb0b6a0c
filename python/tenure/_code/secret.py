"""Keeps the cluster's secret out of the folders that are sent to other machines, or stored."""

import contextlib
import os
from collections.abc import Mapping

_FILE = "/.config/tenure/token"
_FEWEST_BYTES = 20
"""A shorter secret could be in any file by chance."""
_LARGEST_COPY_BYTES = 4096


class Secrets:
    """That of the variable and that of the file, which may be for two clusters."""

    def __init__(self) -> None:
        found = (
            os.fsencode(os.environ.get("TENURE_TOKEN", "")).strip(),
            _text(os.path.expanduser(f"~{_FILE}")),
        )
        self._secrets = [it for it in found if len(it) >= _FEWEST_BYTES]

    def leave_out(self, files: Mapping[str, str]) -> dict[str, str]:
        """Without the token file and its copies. Nothing on the cluster needs those."""
        return {name: path for name, path in files.items() if not self._is_token(path)}

    def refuse_in(self, name: str, content: bytes) -> None:
        """A file that has more than the secret may be needed, so it is not left out silently."""
        if any(it in content for it in self._secrets):
            raise ValueError(
                f"{name} has the cluster's secret, which must not travel; take it out of that file, or leave "
                "the file out with .gitignore"
            )

    def _is_token(self, path: str) -> bool:
        return bool(text := _text(path)) and (
            text in self._secrets or path.endswith(_FILE) or os.path.realpath(path).endswith(_FILE)
        )


def _text(path: str) -> bytes:
    with contextlib.suppress(OSError):
        if 0 < os.path.getsize(path) <= _LARGEST_COPY_BYTES:
            with open(path, "rb") as file:
                return file.read().strip()
    return b""
