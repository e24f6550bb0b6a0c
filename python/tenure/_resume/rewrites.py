"""Keeps a launch from using saved values that may stem from a file which has since been written again.

Nothing shows which tasks read a file. So **once a checkpoint's function has written other contents than it
did before, no later name uses a value that an earlier launch saved.** The index has what each function
wrote, whether or not its own result was ever ready, and in which launch that last differed.
"""

from collections.abc import Callable, Mapping

from tenure._resume.digests import without_root
from tenure._resume.effects import COMMAND, SOCKET
from tenure._resume.index import Index, Segment, Stamp, Written

DESPITE = "files"


class Rewrites:
    def __init__(self, index: Index, launch: int, root: str, append: Callable[[Segment], None]) -> None:
        self._index, self._launch, self._root, self._append = index, launch, root, append
        self._first_good_launch, self._cause = 0, ""

    def __bool__(self) -> bool:
        return self._first_good_launch > 0

    def note_name(self, name: str) -> None:
        """An earlier launch may have rewritten a file that this one leaves alone."""
        for path, (_, launch) in self._index.writes.get(name, {}).items():
            self._bar(name, path, launch)

    def note_contents(
        self, name: str, contents: Mapping[str, str], unrecorded: Mapping[str, str | None] | None
    ) -> None:
        """Formats 1 and 2 have no record of files, so `unrecorded` has the checksums from before the call."""
        recorded, new = self._index.writes.get(name, {}), dict[str, Written]()
        for path, now in contents.items():
            if (then := recorded.get(key := without_root(path, self._root))) is None:
                is_rewritten = unrecorded is not None and unrecorded.get(path) != now
                new[key] = now, self._launch * is_rewritten
            elif then[0] != now:
                new[key] = now, self._launch
        for path, (_, launch) in new.items():
            self._bar(name, path, launch)
        if new:
            self._append(Segment(writes={name: new}))

    def cause_for(self, stamp: Stamp) -> str | None:
        """Why a value that was saved there may be outdated."""
        return self._cause if self._first_good_launch and stamp.number < self._first_good_launch else None

    def _bar(self, name: str, path: str, launch: int) -> None:
        if launch > self._first_good_launch:
            shown = path.replace("\0/", "").replace("\1/", "")
            deed = (
                f"has {path} again" if path in (COMMAND, SOCKET) else f"has written other contents to {shown}"
            )
            self._first_good_launch = launch
            self._cause = f"the function of {name.partition(chr(0))[0]!r} {deed}"
