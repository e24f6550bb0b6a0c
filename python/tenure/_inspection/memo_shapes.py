"""The two shapes of a memo: `if key not in X: X[key] = ...`, and `if X is None: X = ...`.

Either may return early for a hit instead. The branch that fills it uses no argument outside the key, makes no
call just for its effect, and does nothing after the fill. A flag that guards only logging is found here too.
"""

import functools
import itertools
from collections.abc import Iterator
from types import CodeType
from typing import Literal, NamedTuple

from tenure._interpreter import bytecode
from tenure._interpreter.bytecode import Step

_LOGGING = frozenset({"logging", "print", "warnings", "debug", "error", "info", "warn", "warning"})
"""A call whose target has one of these names only tells a person something."""
_LOADS = "cell", "global", "local"

Operand = tuple[tuple[str, object], ...]
"""The steps that load a variable, its attribute or a key, as their actions and arguments."""


class Shape(NamedTuple):
    kind: Literal["keyed", "singleton", "flag"]
    variable: Operand
    key: str | tuple[str, ...] | None
    """The parameter that is the key, or those that it is a tuple of. `None` if it is anything else."""

    @property
    def name(self) -> str:
        return str(self.variable[-1][1])


@functools.lru_cache(maxsize=1 << 14)
def shapes_in(code: CodeType) -> list[Shape]:
    if not bytecode.may_test_and_store(code):
        return []
    function = _Function(code)
    found = [
        it
        for at, step in enumerate(function.steps)
        if step.action == "branch"
        for it in function.shape_at(at)
    ]
    return [*{it.variable: it for it in found}.values()]  # It may be tested again under a lock.


class _Function:
    def __init__(self, code: CodeType) -> None:
        self.steps = bytecode.steps_of(code)
        self._plain = [it[:2] for it in self.steps]
        self._parameters = bytecode.parameters_of(code)
        self._owner = code.co_varnames[0] if code.co_argcount and "." in code.co_qualname else None

    def shape_at(self, branch: int) -> Iterator[Shape]:
        """`branch` is the position of a conditional jump."""
        condition, target = self.steps[branch].argument
        is_keyed = self.steps[branch - 1].action == "in" and condition in ("true", "false")
        variable = self._variable_before(branch - is_keyed)
        key = self._key_before(branch - 1 - len(variable)) if is_keyed else ()
        if not variable or (is_keyed and not key):
            return
        if is_keyed:
            jumps_for_a_miss = (condition == "true") == bool(self.steps[branch - 1].argument)
        else:
            jumps_for_a_miss = condition in ("false", "none")
        read = (*variable, *key, ("item", None)) if is_keyed else variable
        store = (*variable, *key, ("store item", None)) if is_keyed else _store_for(variable)
        fills, miss = self._find(store), range(branch + 1, target)
        if jumps_for_a_miss:
            if tuple(self._plain[miss.start : miss.stop]) != (*read, ("return", None)):
                return
            miss = range(target, len(self.steps))
        elif copied := self._length_of_copied_end(target):
            miss = range(miss.start, target - copied)
        elif self.steps[target - 1].action in ("JUMP_FORWARD", "return"):  # A hit has a branch of its own.
            endings = (*read, ("return", None)), (("constant", None), ("return", None))
            if not any(target in self._find(it) for it in endings):
                return
        if len(fills) != 1 or (fill := fills[0]) not in miss:
            return
        after = range(fill + len(store), miss.stop)
        if not is_keyed and condition in ("true", "false"):
            is_raised = self._plain[fill - 1] == ("constant", True) and len(self._find(variable)) == 1
            logs = any(
                it.action == "call" and self._is_logging(it) for it in self.steps[miss.start : miss.stop]
            )
            is_flag = is_raised and logs and variable[-1][0] == "global"
            if is_flag and self._only_logs(range(miss.start, fill - 1)) and self._only_logs(after):
                yield Shape("flag", variable, None)
            return
        names = self._names_in_key(key, branch)
        tests = [
            it
            for it in self._find((*key, *variable))
            if self._plain[it + len(key) + len(variable)][0] == "in"
        ]
        if is_keyed and len(self._find(variable)) != len(self._find(read)) + len(tests) + 1:
            return
        inputs = {*_flat(names), *(it[1] for it in key)} | (
            {self._owner} if variable[0][0] == "local" else set()
        )
        if self._is_pure(range(miss.start, fill), inputs) and self._only_returns(after, read, fill):
            yield Shape("keyed" if is_keyed else "singleton", variable, names)

    def _length_of_copied_end(self, target: int) -> int:
        """Python may repeat a function's last few steps at the end of a branch, to save a jump."""
        end = next(
            (at + 1 for at in range(target, len(self.steps)) if self.steps[at].action == "return"), target
        )
        before, after = self.steps[max(2 * target - end, 0) : target], self.steps[target:end]
        is_copy = [(*it[:2], it.start) for it in before] == [(*it[:2], it.start) for it in after]
        return len(after) if is_copy else 0

    def _find(self, operand: Operand) -> list[int]:
        return [at for at in range(len(self._plain)) if tuple(self._plain[at : at + len(operand)]) == operand]

    def _variable_before(self, end: int) -> Operand:
        """A global, a variable of the closure, or an attribute of a global, of `self` or of `cls`."""
        owner, last = self._plain[end - 2 : end] if end > 1 else (("", None), self._plain[0])
        if last[0] == "attribute":
            return (owner, last) if owner[0] == "global" or owner == ("local", self._owner) else ()
        return (last,) if last[0] in ("cell", "global") else ()

    def _key_before(self, end: int) -> Operand:
        action, count = self._plain[end - 1]
        start = end - 1 - (count if action == "tuple" else 0)
        items = self._plain[start : end - (action == "tuple")]
        return tuple(self._plain[start:end]) if start >= 0 and all(it[0] == "local" for it in items) else ()

    def _names_in_key(self, key: Operand, branch: int) -> str | tuple[str, ...] | None:
        """It looks through `key = a, b`. A parameter that the function assigns is not what it was given."""
        if (
            len(key) == 1
            and len(stores := self._find((("store local", key[0][1]),))) == 1
            and stores[0] < branch
        ):
            key = self._key_before(stores[0]) if key[0][1] not in self._parameters else ()
        names = [str(it[1]) for it in key if it[0] == "local"]
        if any(it not in self._parameters or self._find((("store local", it),)) for it in names):
            return None
        return names[0] if len(key) == 1 else tuple(names) if key else None

    def _target_of(self, step: Step) -> list[Step]:
        """All the steps of `a.b[...].c()` begin at the same place in the source."""
        return [it for it in self.steps if it.start == step.start and it.action in (*_LOADS, "attribute")]

    def _is_logging(self, step: Step) -> bool:
        return any(it.argument in _LOGGING for it in self._target_of(step))

    def _is_pure(self, span: range, inputs: set[object]) -> bool:
        """Whether these steps read only the inputs, and change only what they have made."""
        steps = self.steps[span.start : span.stop]
        made = {it.argument for it in steps if it.action == "store local"}
        made -= {it.argument for it in self.steps[: span.start] if it.action == "store local"}
        made -= {*self._parameters}
        for before, step in zip(self.steps[span.start - 1 :], steps, strict=False):
            if step.action in ("local", "store local") and step.argument not in made:
                if step.action != "local" or step.argument not in inputs:
                    return False
            elif step.action in ("return", "store cell", "store global", "yield"):
                return False
            elif step.action in ("store attribute", "store item") or (step.action, before.action) == (
                "drop",
                "call",
            ):
                target = self._target_of(before if step.action == "drop" else step)
                is_made = bool(target) and target[0].action == "local" and target[0].argument in made
                if (
                    not is_made
                    and not before.is_exit
                    and not (step.action == "drop" and self._is_logging(before))
                ):
                    return False
        return True

    def _only_logs(self, span: range) -> bool:
        steps = self.steps[span.start : span.stop]
        dropped = [
            it for it, then in itertools.pairwise(steps) if (it.action, then.action) == ("call", "drop")
        ]
        is_plain = not any(it.action.startswith("store") or it.action == "yield" for it in steps)
        results = (it for it, then in itertools.pairwise(steps) if then.action == "return")
        return (
            is_plain
            and all(it[:2] == ("constant", None) for it in results)
            and all(self._is_logging(it) or it.is_exit for it in dropped)
        )

    def _only_returns(self, span: range, read: Operand, fill: int) -> bool:
        """After the fill, a miss may only log, and return what it has stored."""
        steps = self.steps[span.start : span.stop]
        calls = [it for it in steps if it.action == "call" and not it.is_exit]
        if any(not self._is_logging(it) for it in calls) or any(
            it.action in ("store item", "yield") for it in steps
        ):
            return False
        if any(it.action in ("store attribute", "store cell", "store global") for it in steps):
            return False
        before = self.steps[fill - 1]
        aliases = {it.argument for it in steps if it.action == "store local"}
        aliases |= {before.argument} if before.action in ("local", "store local") else set()
        for at in (it for it in span if self.steps[it].action == "return"):
            last = self.steps[at - 1]
            is_stored = tuple(self._plain[at - len(read) : at]) == read or (
                last.action == "local" and last.argument in aliases
            )
            if not is_stored and last[:2] != ("constant", None) and last.action != "drop":
                return False
        return True


def _store_for(variable: Operand) -> Operand:
    action, name = variable[-1]
    return (*variable[:-1], (f"store {action}", name))


def _flat(names: str | tuple[str, ...] | None) -> tuple[str, ...]:
    return (names,) if isinstance(names, str) else names or ()
