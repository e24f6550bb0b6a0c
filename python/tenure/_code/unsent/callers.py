"""Whose code has asked for which files. Libraries and the runtime look for many that they do not need."""

import os
from types import FrameType
from typing import Any

from tenure._code import local
from tenure._code.unsent import places

LISTINGS = {"glob.glob/2", "os.listdir", "os.scandir", "os.walk", "pathlib.Path.glob", "pathlib.Path.rglob"}
_LISTERS = ("genericpath", "glob", "os", "pathlib")
"""The modules that list folders for their callers."""
_LOOKUPS = {
    "exists",
    "getmtime",
    "getsize",
    "is_dir",
    "is_file",
    "isdir",
    "isfile",
    "lexists",
    "lstat",
    "stat",
}
_LOOK_FOR_CODE = ("tenure", "importlib", "_frozen_importlib", "zipimport")
_READS = {"open", "read_bytes", "read_text"}


def pattern_of(event: str, args: tuple[Any, ...]) -> tuple[str | None, str]:
    """A folder, and a pattern within it."""
    if event == "glob.glob/2":
        pattern = os.fsdecode(args[0]) if args[1] else os.fsdecode(args[0]).replace("**", "*")
        parts = pattern.split("/")
        first = next((index for index, it in enumerate(parts) if set(it) & set("*?[")), len(parts) - 1)
        folder = os.path.join(places.text_of(args[2]) or ".", "".join(f"{it}/" for it in parts[:first]))
        return None if args[3] is not None else folder, "/".join(parts[first:])
    if event.startswith("pathlib"):
        return places.text_of(args[0]), f"**/{args[1]}" if event.endswith("rglob") else str(args[1])
    return "." if args[0] is None else places.text_of(args[0]), "*"


def past_wrappers(frame: FrameType | None) -> FrameType | None:
    """`os.scandir` and `sqlite3.connect` may be wrapped."""
    while frame is not None and frame.f_code.co_qualname in ("_Scan.__call__", "_Connect.__call__"):
        frame = frame.f_back
    return frame


def is_called_by_the_job(frame: FrameType | None) -> bool:
    """Libraries look through `sys.path`, and a pattern's search lists more than what matches it."""
    if frame is not None and _is_lister(frame) and frame.f_code.co_name == "_scandir":
        frame = frame.f_back  # Python 3.12's `Path.walk` lists through this.
    if frame is not None and _is_lister(frame):
        if frame.f_code.co_name not in ("glob", "iglob", "iterdir", "rglob", "walk"):
            return False
        while frame is not None and _is_lister(frame):
            frame = frame.f_back
    return frame is not None and is_of_the_job(frame)


def is_of_the_job(frame: FrameType) -> bool:
    name, file = str(frame.f_globals.get("__name__")), frame.f_code.co_filename
    return name == "__main__" or (not name.startswith("tenure") and file[:1] != "<" and local.is_local(file))


def _is_lister(frame: FrameType) -> bool:
    return str(frame.f_globals.get("__name__")).partition(".")[0] in _LISTERS


def asking_frame(frame: FrameType | None) -> FrameType | None:
    """That of the job's code or of a library, unless it only asks in passing, as by `resolve`."""
    function, frame = past_helpers(frame)
    is_the_runtimes = frame is None or str(frame.f_globals.get("__name__")).startswith(_LOOK_FOR_CODE)
    return None if is_the_runtimes or function not in _LOOKUPS | _READS else frame


def importing_module(asking: FrameType) -> str | None:
    frame: FrameType | None = asking
    while frame is not None and not frame.f_code.co_filename.startswith("<frozen importlib."):
        is_imported = frame.f_back and frame.f_back.f_code.co_filename.startswith("<frozen importlib.")
        if frame.f_code.co_name == "<module>" and (is_imported or frame is asking):
            return str(frame.f_globals.get("__name__"))
        frame = frame.f_back
    return None if frame is None else ""


def past_helpers(frame: FrameType | None) -> tuple[str, FrameType | None]:
    """The function of `os.path`, `pathlib` or the like that was called, and the frame that called it."""
    function = "stat"
    while frame is not None and (_is_lister(frame) or frame.f_globals.get("__name__") == "posixpath"):
        function, frame = frame.f_code.co_name, frame.f_back
    return function, frame
