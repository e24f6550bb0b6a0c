"""What a driver says of one of its local modules, when a worker is about to import it."""

import json
import os
from typing import NamedTuple

from tenure._code import folders, packages
from tenure._code.parcels import Parcel

FOLDER_PREFIX = "folder/"
"""With this a worker asks about a folder that a task has put on `sys.path`."""
LOADED_PREFIX = packages.REPORT_PREFIX + "loaded/"
"""With this a worker reports the top-level modules that it had loaded before it learned of its job."""
MADE_BY_HAND = "the program has made it, so it has no file."


class Source(NamedTuple):
    location: str
    """The driver's file or folder, if it has just one."""
    identity: str | None
    """The `folders.identity` of the folder above that."""
    parcel: Parcel | None
    why_not_sent: str
    checksums: dict[str, str]
    """If there is no parcel: of the driver's code files, by the names that they would have in one."""
    is_imported: bool = True
    """Whether the driver had imported it when it was frozen."""

    @classmethod
    def sent(cls, location: str, parcel: Parcel) -> "Source":
        return cls(location, folders.identity(os.path.dirname(location)), parcel, "", {})

    @classmethod
    def unsent(cls, location: str, why: str, checksums: dict[str, str]) -> "Source":
        return cls(location, folders.identity(os.path.dirname(location)), None, why, checksums)

    @classmethod
    def decode(cls, answer: bytes) -> "Source | None":
        if (fields := json.loads(answer)) is None:
            return None
        location, identity, parcel, *rest = fields
        return cls(location, identity, parcel and Parcel(*parcel), *rest)

    def encode(self) -> bytes:
        return json.dumps(self).encode()

    def shared_location(self) -> str | None:
        """Where this process sees the driver's very own files, if it does."""
        above, name = os.path.split(self.location)
        folder = folders.shared_path(above, self.identity)
        return folder and os.path.join(folder, name)
