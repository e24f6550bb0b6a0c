"""Reads the inputs of format 1, which has functions only by their names and has few states of generators."""

import functools
import inspect
from collections import Counter
from types import CodeType, FunctionType

from tenure._resume.digests import Digest, Digests
from tenure._resume.index import Entry
from tenure._resume.inputs import CODE, GENERATOR, Reach


def implied_inputs(entry: Entry, reach: Reach) -> Digests:
    """Those of the later format that the entry vouches for. With any other it is computed again."""
    states = {GENERATOR + name: Digest(before) for name, (before, _) in (entry.draws or {}).items()}
    implied = {name: it for name, it in states.items() if name in reach.inputs.own}
    code = {name: Digest("") for name in reach.inputs.common if name.endswith(CODE)}
    return implied | (code if all(map(_is_told_by_its_name, reach.functions)) else {})


def _is_told_by_its_name(function: FunctionType) -> bool:
    code = function.__code__
    return _definitions_in(code.co_filename)[code.co_qualname] == 1 or _is_written_in_the_call(code)


@functools.cache
def _definitions_in(path: str) -> Counter[str]:
    try:
        with open(path, "rb") as file:
            codes = [compile(file.read(), path, "exec", dont_inherit=True)]
    except (OSError, SyntaxError):
        return Counter()
    for each in codes:
        codes += (it for it in each.co_consts if type(it) is CodeType)
    return Counter(it.co_qualname for it in codes)


def _is_written_in_the_call(code: CodeType) -> bool:
    """As the lambda is in `checkpoint(name, lambda: ...)`."""
    frame = inspect.currentframe()
    while frame is not None and frame.f_globals.get("__package__") == __package__:
        frame = frame.f_back
    if frame is None or frame.f_code.co_filename != code.co_filename:
        return False
    first, last = _lines_of_step(frame.f_code, frame.f_lasti)
    return first <= code.co_firstlineno <= last


@functools.cache
def _lines_of_step(code: CodeType, offset: int) -> tuple[int, int]:
    first, last, _, _ = list(code.co_positions())[offset // 2]
    return first or 0, last or 0
