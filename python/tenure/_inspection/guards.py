"""Finds the variables that a function tests and then fills, as in `if not READY: set_up(); READY = True`.

Such a variable may stand for something outside Python, which no undo reaches. To undo it alone would repeat
the set-up, or skip one that is due. This is a guess by names, and a wrong "yes" only costs a worker.
"""

import functools
from collections.abc import Iterable
from types import CodeType, FunctionType

from tenure._interpreter import bytecode


class Guards:
    def __init__(self, functions: Iterable[FunctionType]) -> None:
        self._codes = {it for each in functions for it in bytecode.with_inner(each.__code__)}
        self._answers: dict[str, bool] = {}

    def has_any(self, words: Iterable[str]) -> bool:
        """Whether a variable, an attribute or a key with one of these names is tested and then filled."""
        return any(map(self._is_guard, words))

    def _is_guard(self, word: str) -> bool:
        if word not in self._words:
            return False
        if word not in self._answers:
            # The test and the fill may each be in a function of its own.
            users = self._users_of({word})
            readers = {word, *map(_name_of, users)}
            fillers = {_name_of(it) for it in users if word in bytecode.conditions_in(it)[0].filled}
            fillers |= set(map(_name_of, self._users_of(fillers)))
            self._answers[word] = any(
                not readers.isdisjoint(it.tested)
                and (word in it.filled or not fillers.isdisjoint(it.mentioned))
                for code in self._users_of(readers)
                for it in bytecode.conditions_in(code)
            )
        return self._answers[word]

    @functools.cached_property
    def _words(self) -> frozenset[str]:
        return frozenset[str]().union(*map(_words_of, self._codes))

    def _users_of(self, words: set[str]) -> list[CodeType]:
        return [it for it in self._codes if not words.isdisjoint(_words_of(it))]


@functools.lru_cache(maxsize=1 << 16)
def _words_of(code: CodeType) -> frozenset[str]:
    parameters = code.co_varnames[: code.co_argcount + code.co_kwonlyargcount]
    strings = (it for it in code.co_consts if type(it) is str)
    return frozenset((*code.co_names, *code.co_freevars, *code.co_cellvars, *parameters, *strings))


def _name_of(code: CodeType) -> str:
    """That by which other code calls it. A constructor is called by the name of its class."""
    *owners, name = code.co_qualname.split(".")
    return owners[-1] if owners and name in ("__init__", "__new__") else name
