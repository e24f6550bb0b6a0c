"""The command in an audit event of `os.system` or `subprocess.Popen`."""

import contextlib
import glob
import itertools
import os
import re
import shlex
from collections.abc import Iterator
from typing import Any

EVENTS = ["os.system", "subprocess.Popen"]

_WORD = re.compile(r"""[^\s"'<>|;&=]+""")
_VARIABLE = re.compile(r"\$(\w+)|\$\{(\w+)\}")
_MOST_WORDS, _MOST_FOLDERS = 200, 4
_REMOVERS = "rm", "unlink", "shred"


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


def paths_of(event: str, args: tuple[Any, ...]) -> set[str]:
    """Where its words lead, with their spaces or without. It may enter any folder that it names."""
    words = args[1] if event == "subprocess.Popen" else args[0]
    whole = [] if isinstance(words, str | bytes | os.PathLike) else list(map(os.fsdecode, words))
    names = {*words_of(event, args), *whole[:_MOST_WORDS]}
    if any(it in (text := text_of(event, args)) for it in "\"'\\"):
        with contextlib.suppress(ValueError):
            (lexer := shlex.shlex(text, posix=True, punctuation_chars=True)).whitespace_split = True
            names.update(itertools.islice(lexer, _MOST_WORDS))
    names.update([it.partition("=")[2] for it in names if "=" in it])
    with contextlib.suppress(OSError):  # The current folder has gone.
        start = os.path.abspath(os.fsdecode((event == "subprocess.Popen" and args[2]) or "."))
        paths = {os.path.join(start, it) for it in names if it and "\0" not in it}
        folders = sorted(filter(os.path.isdir, paths))[:_MOST_FOLDERS]
        return paths | {os.path.join(at, it) for at in folders for it in names if it and "\0" not in it}
    return set()


def removed_files(event: str, args: tuple[Any, ...]) -> Iterator[str]:
    """The existing files that its own words remove, as `rm -rf out` does. A program may remove others."""
    folder = os.fsdecode((event == "subprocess.Popen" and args[2]) or ".")
    for program, *operands in _simple_commands(event, args):
        if program == "cd" and operands:
            folder = os.path.join(folder, operands[-1])
        patterns = operands if os.path.basename(program) in _REMOVERS else ()
        for name in (it for each in patterns for it in glob.iglob(each, root_dir=folder)):
            if not os.path.islink(path := os.path.join(folder, name)):
                path = os.path.realpath(path)
                inside = (os.path.join(at, it) for at, _, names in os.walk(path) for it in names)
                yield from filter(os.path.isfile, itertools.chain([path], inside))


def _simple_commands(event: str, args: tuple[Any, ...]) -> list[list[str]]:
    """The words of each, if a shell runs it. A redirection's target counts as a command of its own."""
    text = text_of(event, args)
    if event == "subprocess.Popen":
        is_one_word = isinstance(args[1], str | bytes | os.PathLike)
        words = [os.fsdecode(it) for it in ([args[1]] if is_one_word else args[1])]
        if words[1:2] != ["-c"] or not words[0].endswith("sh"):
            return [words] if words else []
        text = text.partition(" -c ")[2]
    lexer = shlex.shlex(text.replace("\n", ";"), posix=True, punctuation_chars=True)
    lexer.whitespace_split, lexer.commenters = True, ""
    with contextlib.suppress(ValueError):  # A quote is not closed.
        groups = itertools.groupby(filter(None, lexer), lambda it: bool(it.strip(lexer.punctuation_chars)))
        return [[*words] for is_word, words in groups if is_word]
    return []
