"""The two shapes of a memo: a table that is filled for a key that it lacks, and `if X is None: X = ...`.

The test may be `key in X`, `X.get(key)` or a caught `KeyError`. **A hit and a miss must go on alike once the
entry is there.** Until then the miss uses no argument outside the key, and makes no call just for its effect.
A flag that guards only logging is found here too.
"""

import functools
from types import CodeType
from typing import Any, Literal, NamedTuple

from tenure._interpreter import bytecode
from tenure._interpreter.bytecode import Step

_LOGGING = frozenset({"logging", "print", "sleep", "warnings", "debug", "error", "info", "warn", "warning"})
"""A call whose target has one of these names only tells a person something, or waits."""
_OF_A_WHOLE_KEY = {"frozenset", "items", "sorted", "tuple"}
"""A key that is made with these, or with a plain f-string, still has all of each argument."""
_IGNORED = "COPY", "POP_EXCEPT", "SWAP", "nothing"
_CATCH = ("global", "KeyError"), ("CHECK_EXC_MATCH", None)

Operand = tuple[tuple[str, Any], ...]
"""The steps that load a variable, its attribute or a key, as their actions and arguments."""


class Shape(NamedTuple):
    kind: Literal["keyed", "singleton", "flag"]
    variable: Operand
    key: str | tuple[str, ...] | None
    """The parameter that is the key, or those that it is a tuple of. `None` if it is anything else."""
    finishing_lines: frozenset[int] = frozenset()
    """Those that go on to build a singleton after it is stored, as `X.load()` does."""

    @property
    def name(self) -> str:
        return str(self.variable[-1][1])


@functools.lru_cache(maxsize=1 << 14)
def shapes_in(code: CodeType) -> list[Shape]:
    steps = bytecode.steps_of(code) if bytecode.may_test_and_store(code) else []
    stores = (
        at for at, it in enumerate(steps) if it.action.startswith("store") and it.action != "store local"
    )
    return [shape for at in stores if (shape := _Fill(code, at).shape()) is not None]


class _Fill:
    """An assignment, and the function around it."""

    def __init__(self, code: CodeType, store: int) -> None:
        self._steps, self._parameters = bytecode.steps_of(code), bytecode.parameters_of(code)
        self._owner = code.co_varnames[0] if code.co_argcount and "." in code.co_qualname else None
        self._words = [it[:2] for it in self._steps]
        """The steps, in which each use of the variable becomes `has`, `entry`, `look-up` or `fill`."""
        self._store, (action, name) = store, self._words[store]
        self._key = self._key_before(store) if action == "store item" else ()
        if action == "store item":
            self._variable = self._variable_in(self._words[: store - len(self._key)] if self._key else [])
        else:
            self._variable = self._variable_in([*self._words[:store], (action.removeprefix("store "), name)])

    def shape(self) -> Shape | None:
        if not self._variable or not self._name_the_uses():
            return None
        fill = self._words.index(("fill", None))
        self._aliases = {
            name
            for at, (action, name) in enumerate(self._words[:fill])
            if action == "store local" and self._value_before(at) in (("entry", None), ("look-up", None))
        }
        test = next((at for at in range(len(self._steps)) if self._ways_from(at)), None)
        if test is None:
            return None
        hit, miss = self._ways_from(test)
        has_logged = self._hide_logging()
        aliases = {it for at in range(test) for action, it in [self._words[at]] if action == "store local"}
        of_hit, hits_aliases = self._follow(hit, aliases & self._aliases)
        is_constant = self._words[fill - 1][0] == "constant"
        if not self._key and is_constant and self._steps[test].argument[0] in ("true", "false"):
            is_flag = self._follow(miss, set())[0] == [("constant", True), ("fill", None), *of_hit]
            is_flag &= self._words.count(("entry", None)) == 1 and self._variable[-1][0] == "global"
            return Shape("flag", self._variable, None) if is_flag and has_logged else None
        finishing_lines = frozenset() if self._key else self._hide_finishing(hit)
        of_miss, misses_aliases = self._follow_fill(fill)
        has_rejoined = of_hit[-1][0] != "return"
        if of_hit != of_miss or (has_rejoined and not hits_aliases <= misses_aliases):
            return None
        names, inputs = self._parts_of_key(test)
        inputs |= {self._owner} if self._variable[0][0] == "local" else set()
        if not self._is_pure(test, miss, fill, inputs):
            return None
        return Shape("keyed" if self._key else "singleton", self._variable, names, finishing_lines)

    # The variable and the key

    def _variable_in(self, words: list[tuple[str, Any]]) -> Operand:
        """A global, a variable of the closure, or an attribute of a global, of `self` or of `cls`."""
        owner, last = [("", None), ("", None), *words[-2:]][-2:]
        if last[0] == "attribute" and last[1] is not None:
            return (owner, last) if owner[0] == "global" or owner == ("local", self._owner) else ()
        return (last,) if last[0] in ("cell", "global") else ()

    def _key_before(self, end: int) -> Operand:
        action, count = self._words[end - 1]
        start = end - 1 - (count if action == "tuple" else 0)
        items = self._words[start : end - (action == "tuple")]
        is_plain = all(it[0] in ("constant", "local") for it in items)
        return tuple(self._words[start:end]) if start >= 0 and is_plain else ()

    def _parts_of_key(self, test: int) -> tuple[str | tuple[str, ...] | None, set[object]]:
        """`Shape.key`, and the local variables that the key has whole. It looks through `key = a, b`."""
        key, stores = self._key, self._find((("store local", self._key[0][1]),)) if self._key else []
        whole: set[object] = {name for action, name in key if action == "local"}
        if len(key) == len(stores) == 1 and stores[0] < test and key[0][1] not in self._parameters:
            key, value = self._key_before(stores[0]), self._steps[stores[0] - 1]
            parts = [it for it in self._steps[: stores[0]] if value.contains(it)]
            variables = [it[:2] for it in parts if it.action == "local" and all(map(_loses_nothing, parts))]
            whole |= {name for _, name in variables}
            key = (*variables, value[:2]) if value[:2] == ("tuple", len(variables)) else key
        if [action for action, _ in key] == ["constant"]:
            return (), whole
        names = [name for action, name in key if action != "tuple"]
        if not names or any(it not in self._parameters or self._find((("store local", it),)) for it in names):
            return None, whole  # A parameter that the function assigns is not what it was given.
        return names[0] if len(key) == 1 else tuple(names), whole

    def _find(self, operand: Operand) -> list[int]:
        starts = (at for at, it in enumerate(self._words) if it == operand[0])
        return [at for at in starts if tuple(self._words[at : at + len(operand)]) == operand]

    def _name_the_uses(self) -> bool:
        """Returns whether the variable has only this one fill, and a table no use but for this key."""
        table, key = self._variable, self._key
        uses: dict[Operand, tuple[str, Any]]
        uses = {(*table[:-1], self._words[self._store]): ("fill", None), table: ("entry", None)}
        if key:
            get = *table, ("attribute", "get"), *key
            uses = {
                (*table, *key, ("store item", None)): ("fill", None),
                (*table, *key, ("item", None)): ("look-up", None),
                (*get, ("call", 1)): ("entry", None),
                (*get, ("constant", None), ("call", 2)): ("entry", None),
                **{(*key, *table, ("in", it)): ("has", not it) for it in (0, 1)},
            }
        for operand, use in uses.items():
            for at in self._find(operand):
                self._words[at : at + len(operand)] = [use, *[("nothing", None)] * (len(operand) - 1)]
        return self._words.count(("fill", None)) == 1 and not self._find(table)

    # The two ways through the function

    def _value_before(self, at: int) -> tuple[str, Any]:
        """It passes over the assignment in `(it := X.get(key))`."""
        words = (it for it in reversed(self._words[:at]) if it[0] not in (*_IGNORED, "store local"))
        return next(words, ("", None))

    def _ways_from(self, at: int) -> tuple[int, ...]:
        """If this step tests the variable, the steps at which a hit and a miss go on."""
        action, argument = self._words[at]
        if action == "look-up" and len(catches := self._find(_CATCH)) == 1:
            return at, catches[0] + len(_CATCH) + 2
        if action != "branch" or argument[0] not in ("true", "false", "none", "not_none"):
            return ()
        kind, value = self._value_before(at)
        if kind not in ("entry", "has") and not (kind == "local" and value in self._aliases):
            return ()
        jumps_for_a_hit = (argument[0] in ("true", "not_none")) == (kind != "has" or value)
        return (argument[1], at + 1) if jumps_for_a_hit else (at + 1, argument[1])

    def _hide_logging(self) -> bool:
        """With the ends of `with` blocks. Returns whether there is any logging."""
        has_logged = False
        for at, call in enumerate(self._steps[:-1]):
            if call.action == "call" and self._steps[at + 1].action == "drop":
                is_logging = any(it.argument in _LOGGING for it in bytecode.target_of(call, self._steps))
                first = at - 3 * call.is_exit
                while is_logging and not call.is_exit and first and call.contains(self._steps[first - 1]):
                    first -= 1
                if first < at and not any(it.action.startswith("store") for it in self._steps[first:at]):
                    self._words[first : at + 2] = [("nothing", None)] * (at + 2 - first)
                    has_logged |= not call.is_exit
        return has_logged

    def _hide_finishing(self, hit: int) -> frozenset[int]:
        """The next statements, if they call the singleton's methods or set its attributes."""
        start, lines, of_hit = self._store + 1, set[int](), self._reached_from(hit, None)
        for end in range(start, len(self._steps)):
            action, argument = self._words[end]
            if action in ("drop", "store attribute"):
                last = self._steps[end - (action == "drop")]
                uses = (at for at in range(start, end) if self._words[at] == ("entry", None))
                if not any(self._steps[at].start == last.start for at in uses):
                    break
                lines.update(it.start[0] for it in self._steps[start : end + 1])
                self._words[start : end + 1], start = [("nothing", None)] * (end + 1 - start), end + 1
            elif (
                end in of_hit
                or action.startswith(("branch", "return", "store", "yield"))
                or (action == "local" and argument != self._owner)
            ):
                break
        return frozenset(lines)

    def _follow_fill(self, fill: int) -> tuple[list[tuple[str, Any]], set[str]]:
        """The value may also be in a local variable, or stay on the stack, as in `X[key] = it = ...`."""
        action, name = self._words[fill - 1]
        is_named = action == "local" or (action == "store local" and self._words[fill - 2][0] == "COPY")
        return self._follow(self._store + 1, {name} if is_named else set(), has_entry=action == "COPY")

    def _follow(
        self, at: int, aliases: set[str], has_entry: bool = False
    ) -> tuple[list[tuple[str, Any]], set[str]]:
        """What it does from here to a return or a branch, and the variables that then have the entry."""
        done: list[tuple[str, Any]] = [("entry", None)] * has_entry
        for _ in self._steps:
            action, argument = word = self._words[at]
            at += 1
            if action == "branch" and argument[0] == "always":
                at = argument[1]
            elif action in ("branch", "raise", "return"):
                return [*done, word if action == "return" else (action, at)], aliases
            elif action == "store local" and done[-1:] == [("entry", None)]:
                aliases = aliases | {argument}
                done.pop()
            elif action == "look-up" or (action == "local" and argument in aliases):
                done.append(("entry", None))
            elif action not in _IGNORED:
                aliases = aliases - {argument} if action == "store local" else aliases
                done.append(word)
        return [*done, ("loop", at)], aliases

    def _reached_from(self, start: int, end: int | None) -> list[int]:
        """By a miss, if nothing raises."""
        found = {start: None}
        for at in (waiting := [start]):
            action, argument = self._words[at]
            if at == end or action in ("raise", "return"):
                continue
            ways = [at + 1] if action != "branch" else [argument[1], *[at + 1] * (argument[0] != "always")]
            for way in (end is not None and action == "branch" and self._ways_from(at)[1:]) or ways:
                waiting += [] if way in found else [way]
                found[way] = None
        return sorted(found)

    def _is_pure(self, test: int, miss: int, fill: int, inputs: set[object]) -> bool:
        """Whether a miss reads only the inputs, changes only what it has made, and ends in the fill."""
        if fill not in (positions := self._reached_from(miss, fill)):
            return False
        lines, normal = (
            [self._steps[at].start[0] for at in positions],
            {*self._reached_from(0, None), *positions},
        )
        handlers = [
            it
            for at, it in enumerate(self._steps)
            if at not in normal and self._steps[test].start[0] < it.start[0] <= max(lines)
        ]
        steps = [at for at in positions if self._words[at] == self._steps[at][:2]]
        made = {
            it.argument
            for it in (*map(self._steps.__getitem__, steps), *handlers)
            if it.action == "store local"
        }
        made -= {it.argument for it in self._steps[:test] if it.action == "store local"} - self._aliases
        made -= {*self._parameters}
        if any(it.action == "local" and it.argument not in made | inputs for it in handlers):
            return False
        for at in steps:
            before, step = self._steps[at - 1], self._steps[at]
            is_statement = (before.action, step.action) == ("call", "drop")
            if step.action in ("local", "store local") and step.argument not in made:
                if step.action != "local" or step.argument not in inputs:
                    return False
            elif step.action in ("return", "store cell", "store global", "yield"):
                return False
            elif is_statement or step.action in ("store attribute", "store item"):
                target = bytecode.target_of(before if is_statement else step, self._steps)
                if not target or target[0].action != "local" or target[0].argument not in made:
                    return False
        return True


def _loses_nothing(step: Step) -> bool:
    if step.action == "FORMAT_VALUE":  # Until Python 3.13, its argument says whether there is a format.
        return not step.argument[1]
    is_named = step.action in ("attribute", "global") and step.argument in _OF_A_WHOLE_KEY
    return is_named or step.action in ("BUILD_STRING", "FORMAT_SIMPLE", "call", "constant", "local", "tuple")
