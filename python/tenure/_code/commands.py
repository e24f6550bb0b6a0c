"""The command in an audit event of `os.system` or `subprocess.Popen`."""

import contextlib
import os
import re
from typing import Any

EVENTS = ["os.system", "subprocess.Popen"]

_WORD = re.compile(r"""[^\s"'<>|;&=]+""")
_VARIABLE = re.compile(r"\$(\w+)|\$\{(\w+)\}")
_MOST_WORDS = 200


def text_of(event: str, args: tuple[Any, ...]) -> str:
    """The variables of its environment are expanded, since a shell may name a file by one."""
    words, variables = (args[1], args[3]) if event == "subprocess.Popen" else (args[0], None)
    text = " ".join(map(os.fsdecode, [words] if isinstance(words, str | bytes | os.PathLike) else words))
    variables = os.environ if variables is None else variables

    def value_of(found: re.Match[str]) -> str:
        with contextlib.suppress(KeyError, TypeError):  # The keys of `os.environb` are bytes.
            return os.fsdecode(variables[found[1] or found[2]])
        return found[0]

    return _VARIABLE.sub(value_of, text)


def words_of(event: str, args: tuple[Any, ...]) -> list[str]:
    """Any of them may be a path."""
    return _WORD.findall(text_of(event, args))[:_MOST_WORDS]
