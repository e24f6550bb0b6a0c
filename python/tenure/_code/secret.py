"""Keeps the cluster's secret and this user's key out of the folders that are sent elsewhere, or stored."""

import os
from collections.abc import Mapping

from tenure._native import PrivateTexts

_FILE = "/.config/tenure/token"


class Secrets:
    def __init__(self) -> None:
        self._texts = PrivateTexts()
        self._secrets = self._texts.parts()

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
        is_named_so = path.endswith(_FILE) or os.path.realpath(path).endswith(_FILE)
        return is_named_so or self._texts.is_copied_in(path)
