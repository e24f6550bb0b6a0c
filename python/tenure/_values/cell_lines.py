"""Adds the lines of a notebook's cells to a task's traceback. Only the notebook's own process has them."""

import linecache
import re

_BARE_FRAME = re.compile(r'^( *)File "(.+)", line (\d+), in .+\n(?!\1  \S)', re.MULTILINE)


def added_to(traceback: str) -> str:
    return _BARE_FRAME.sub(_with_line, traceback)


def _with_line(frame: re.Match[str]) -> str:
    """An entry with no time is for code that has no file, so it cannot have changed since."""
    match linecache.cache.get(frame[2]):
        case _, None, lines, _ if 0 < (number := int(frame[3])) <= len(lines):
            return f"{frame[0]}{frame[1]}  {lines[number - 1].strip()}\n"
    return frame[0]
