"""The command in an audit event of `os.system` or `subprocess.Popen`."""

import os
import re
from typing import Any

EVENTS = ["os.system", "subprocess.Popen"]

_WORD = re.compile(r"""[^\s"'<>|;&=]+""")
_MOST_WORDS = 200


def text_of(event: str, args: tuple[Any, ...]) -> str:
    words = args[event == "subprocess.Popen"]
    return " ".join(map(os.fsdecode, [words] if isinstance(words, str | bytes | os.PathLike) else words))


def words_of(event: str, args: tuple[Any, ...]) -> list[str]:
    """Any of them may be a path."""
    return _WORD.findall(text_of(event, args))[:_MOST_WORDS]
