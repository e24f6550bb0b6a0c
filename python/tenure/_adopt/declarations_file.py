"""Adds names to a `tenure.toml`, and leaves the rest of its text as it is."""

import json
import re
import tomllib
from collections.abc import Iterable
from pathlib import Path

from tenure._adopt.advice import Advice


def add(file: Path, advice: Iterable[Advice]) -> None:
    """Raises `ValueError`, and writes nothing, unless the new text has just the old names and these."""
    text = file.read_bytes().decode() if file.exists() else ""
    expected, newline = _parse(text), "\r\n" if "\r\n" in text else "\n"
    for name, key, *_ in advice:
        if key is not None and name not in expected.get(key, ()):
            if key not in expected:
                text += "" if text[-1:] in "\n" else newline
                text += f"{key} = [{newline}]{newline}"
            expected[key] = [name, *expected.get(key, ())]
            start = re.compile(rf"""^\ufeff?[ \t]*(["']?){key}\1[ \t]*=[ \t]*\[""", re.MULTILINE).search(text)
            at = start.end() if start else 0
            text = f"{text[:at]}{newline}    {json.dumps(name, ensure_ascii=False)},{text[at:]}"
    if _parse(text) != expected:
        raise ValueError("its lists are not written in the usual way")
    draft = file.resolve().with_name(f".{file.name}.new")
    draft.write_bytes(text.encode())
    if file.exists():
        draft.chmod(file.stat().st_mode)
    draft.replace(file.resolve())


def _parse(text: str) -> dict[str, list[str]]:
    return tomllib.loads(text.removeprefix("\ufeff"))
