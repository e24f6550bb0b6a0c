"""Finds the variables that a function tests and then fills, as in `if not READY: set_up(); READY = True`.

Such a variable may stand for something outside Python, which no undo reaches. To undo it alone would repeat
the set-up, or skip one that is due. This is a guess by names, and a wrong "yes" only costs a worker.
"""

import functools
from collections.abc import Iterable
from types import CodeType, FunctionType

from tenure._inspection.digests.ledger import Change
from tenure._inspection.memo_shapes import shapes_in
from tenure._interpreter import bytecode
from tenure._interpreter.data_flow import name_in_calls


class Guards:
    def __init__(self, functions: Iterable[FunctionType]) -> None:
        self._codes = {it for each in functions for it in bytecode.with_inner(each.__code__)}
        self._answers: dict[tuple[str, tuple[str, ...]], bool] = {}

    def covers(self, change: Change, is_sent_anew: bool = False) -> bool:
        """Whether the change is to a guard, or inside one.

        A memo is trusted to guard nothing, except that a singleton's constructor must not run twice. One
        that `is_sent_anew` with each task's arguments could never last, so it is trusted too.
        """
        would_run_again = (change.old is None or not change.can_undo) and not is_sent_anew
        trusted = ("flag", "keyed") if would_run_again else ("flag", "keyed", "singleton")
        return any(self._is_guard(it, trusted) for it in change.words)

    def has_any(self, words: Iterable[str]) -> bool:
        """For variables that are never undone. Even a memo among them may depend on what is."""
        return any(self._is_guard(it, ("flag",)) for it in words)

    def _is_guard(self, word: str, trusted: tuple[str, ...]) -> bool:
        if word not in self._words:
            return False
        if (word, trusted) not in self._answers:
            shapes = ((it, each) for it in self._users_of({word}) for each in shapes_in(it))
            memos = {code for code, it in shapes if it.name == word and it.kind in trusted}
            # The test and the fill may each be in a function of its own.
            users = [it for it in self._users_of({word}) if it not in memos]
            readers = {word, *map(name_in_calls, users)}
            fillers = {name_in_calls(it) for it in users if word in bytecode.conditions_in(it)[0].filled}
            fillers |= set(map(name_in_calls, self._users_of(fillers)))
            self._answers[word, trusted] = any(
                not readers.isdisjoint(it.tested)
                and (word in it.filled or not fillers.isdisjoint(it.mentioned))
                for code in self._users_of(readers)
                if code not in memos
                for it in bytecode.conditions_in(code)
            )
        return self._answers[word, trusted]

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
