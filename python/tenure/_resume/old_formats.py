"""Decides whether a value of format 1 or 2 stands. Those have no record of the tasks that a call submitted.

Format 2 has what the call changed, and format 1 only the states of the generators that it drew from. So the
function is called, with its tasks dormant, and **the saved value stands if the inputs are the same and the
call has changed what it changed then.** This is frozen: see tests/resuming/samples.
"""

import base64
import contextlib
import functools
import inspect
import io
import pickle
from collections import Counter
from collections.abc import Callable, Sequence
from types import CodeType, FunctionType
from typing import Any

from tenure._batches.batch import Batch
from tenure._resume import generators, handles, long_lists
from tenure._resume.comparison import AFTERWARDS, ITEMS, Adaptation, OutdatedError, remedy
from tenure._resume.digests import Digest, Digester, Handle, Marked
from tenure._resume.index import Found, Index, OldCall
from tenure._resume.inputs import CODE, GENERATOR, HANDLES, NO_INPUTS, Reach
from tenure._resume.purity import Changed
from tenure._resume.stages import Stages, Tools, Value, is_whole
from tenure._resume.submissions import Recorder, Stage

_ANYTHING = ""
"""The state before the call of a variable that the call only assigns."""
_NO_VARIABLES = "the import of ", "warnings.filters", "sys.path"


def has_changed_nothing(found: Found, reach: Reach) -> bool:
    if (old := found.entry.old) is None or old.draws:
        return False
    if found.stamp.version == 1:
        return not reach.variables.in_the_driver
    return not (old.imports or old.changes or old.tallies)


def is_compared_afterwards(found: Found) -> bool:
    """Its inputs have the variables of the modules that its call was the first to import."""
    return found.entry.old is not None and bool(found.entry.old.imports)


def with_imports(before: Reach, after: Reach) -> Reach:
    then, later = before.inputs, after.inputs.common | after.inputs.own
    added = {name: it for name, it in later.items() if name not in then.common and name not in then.pending}
    pending = {name: it for name, it in after.inputs.pending.items() if name not in then.own}
    code = {name: it for name, it in later.items() if name.endswith(CODE)}
    inputs = then._replace(own=added | then.own | code, pending={**pending, **then.pending})
    return before._replace(inputs=inputs)


def adaptation(found: Found, reach: Reach, index: Index) -> Adaptation:
    if (old := found.entry.old) is None:
        return Adaptation()
    ignored = {*old.tallies, *(GENERATOR + it for it in old.seeded or ())}
    for name, (before, _) in (old.changes[0] if old.changes else {}).items():
        ignored |= {name, HANDLES + name} if before == _ANYTHING else set()
    if found.stamp.version > 1:
        # Its launch may have skipped the calls that import these, and so not have seen their variables.
        late, now = tuple(f"{it}." for it in index.old_imports), reach.inputs.common | reach.inputs.own
        return Adaptation(ignored, {name: it for name, it in now.items() if name.startswith(late)})
    # Format 1 has functions only by their names, and has few states of generators.
    states = {GENERATOR + name: Digest(before) for name, (before, _) in (old.draws or {}).items()}
    implied = {name: it for name, it in states.items() if name in reach.inputs.own}
    code = {name: Digest("") for name in reach.inputs.common if name.endswith(CODE)}
    return Adaptation(ignored, implied | (code if all(map(_is_told_by_its_name, reach.functions)) else {}))


def may_reach_an_actor(reach: Reach) -> bool:
    """Its tasks could then write through that, and no worker would report it."""
    common, own, pending = reach.inputs[1:]
    return bool(pending) or any(it.unread for it in (*common.values(), *own.values()))


class Acceptance:
    """It follows one call of a function whose value has an old format."""

    def __init__(self, saved: list[Found], old: OldCall, reach: Reach, tools: Tools) -> None:
        self._saved, self._old, self._reach, self._tools = saved, old, reach, tools
        self._intact = tools.index.intact(saved[0].entry.name)
        self._maps: dict[Batch[Any], tuple[Digest, list[Any]]] = {}

    @classmethod
    def of(cls, saved: list[Found], reach: Reach, tools: Tools, recorder: Recorder) -> "Acceptance | None":
        if not saved or (old := saved[0].entry.old) is None:
            return None
        acceptance = cls(saved, old, reach, tools)
        if not is_whole(acceptance._intact):
            recorder.on_map = acceptance._note_map
        return acceptance

    def accept(
        self, stages: Stages, stage: Stage, result: Handle, changed: Changed, read: Callable[[], Reach]
    ) -> Value:
        """Raises `OutdatedError` if the saved value does not stand."""
        entry, is_kept = self._saved[0].entry, any(it is result for it in changed.handles)
        self._check_changes(changed, result, has_run_tasks=stages.has_run_tasks)
        length = len(result) if isinstance(result, Batch) else None
        if not self._intact or (entry.items and entry.items[2]) != length:
            raise OutdatedError("its function has returned another kind of result than before")
        if isinstance(result, Batch) and not is_whole(self._intact):
            self._check_items(result)
        if any(it is not result for it in changed.handles):
            stages.start(stage)
            self._check_kept_values(read(), changed.additions)
            stage = stage._replace(kept=[], has_tasks=False)
        value = Value(entry.name, result, NO_INPUTS, "", is_whole(self._intact))
        if own := [it for it in stage.kept if it.handle is result]:
            [parts] = stages.replace(stage._replace(kept=own), [self._intact])
            return value._replace(loaded_parts=parts)
        if is_kept or length is not None:
            raise OutdatedError("its function keeps a result that it has computed again")
        stages.replace(stage._replace(kept=[]), [])
        return value._replace(handle=self._tools.loader.handle(self._saved[0]))

    def _check_changes(self, changed: Changed, result: Handle, has_run_tasks: bool) -> None:
        old, despite = self._old, self._tools.comparer.despite
        recorded = old.changes[0] if old.changes else {}
        then = {name: it for name, (_, it) in recorded.items() if not name.startswith(_NO_VARIABLES)}
        new_modules = tuple(f"{it}." for it in old.imports)
        for name in sorted({*then, *changed.variables} - {*old.tallies}):
            is_as_imported = name not in then and name.startswith(new_modules)
            is_left_alone = name not in changed.variables and recorded[name][0] in (_ANYTHING, then[name])
            is_same = then.get(name) == changed.variables.get(name) or is_as_imported or is_left_alone
            if not is_same and name not in despite:
                raise OutdatedError(f"its function has not changed {name} as before. {remedy(name)}")
        for name, (before, after) in changed.generators.items():
            old_before, old_after = (old.draws or {}).get(name, ("", ""))
            is_same = bool(old_after) and generators.digest_of(base64.b64decode(old_after)) == after
            is_same = is_same and (old_before == before or old.seeded is None or name in old.seeded)
            if not is_same and name.removesuffix(".mtrand") not in despite:
                raise OutdatedError(generators.advice(name))
        if not self._has_added_the_same(changed, result):
            raise OutdatedError("the release that saved it has no record of all that its function keeps")
        if has_run_tasks and changed.additions and self._saved[0].stamp.version == 1:
            raise OutdatedError("the release that saved it has no record of what its function waits for")

    def _check_kept_values(self, after: Reach, additions: object) -> None:
        """They have been computed again. Format 2 has one digest of what the call left, theirs included."""
        (digester := Digester("")).digest(additions)
        has_added_handles = bool(digester.handles)
        recorded = self._old.changes[0] if self._old.changes else {}
        marks = [Marked(Digest(it)) for _, it in recorded.values()]
        for reading in filter(None, map(after.readings.get, recorded)):
            states = generators.digests_of({str(at): it for at, it in enumerate(reading.generators)})
            marks += Marked(reading.digest), Marked(Digest(str(states))), *filter(None, [reading.marked])
        if (
            has_added_handles
            or not recorded
            or not self._tools.comparer.has_same(
                AFTERWARDS, self._saved[0], (left := handles.merge(marks)).mark
            )
        ):
            raise OutdatedError("the results that its function keeps are not known to be as they were")
        self._tools.check(self._intact, [left.sources])

    def _has_added_the_same(self, changed: Changed, result: Handle) -> bool:
        """Additions that a script only prints were not recorded."""
        if self._old.additions is None:
            return True
        with contextlib.suppress(Exception):  # Whatever a class's hook raises.
            then = _Additions(base64.b64decode(self._old.additions), result).load()
            then = {name: it if type(it) is list else it[1] - it[0] for name, it in then.items()}
            now = {name: changed.additions.get(name) for name in then}
            return Digester("").digest(then).equals(Digester("").digest(now))
        return False

    def _note_map(self, batch: Batch[Any], given: Any) -> None:
        """It reads that at once, since the function may go on to change it."""
        found, root, compared = list[Any](), self._tools.marks.root, self._reach.variables

        def collect(more: Sequence[Any]) -> Marked:
            found.extend(more)
            return Marked(Digest(str(len(more))))

        function, columns, keywords = given
        given = function, [long_lists.shortened(it, root) for it in columns], keywords
        digest = handles.with_variables(root, (given, compared.reassigned()), collect, compared)
        self._maps[batch] = digest, found

    def _check_items(self, result: Batch[Any]) -> None:
        """A map that it reads counts by what that was given in turn, so none of them has to run."""
        needed, marks, tools = {result}, dict[object, Marked](), self._tools
        for batch, (_, found) in reversed(self._maps.items()):
            needed.update(it for it in found if batch in needed and isinstance(it, Batch))
        for batch, (digest, found) in self._maps.items():
            if batch in needed:
                inputs = (marks.get(it) or tools.marks.of([it]) for it in found)
                marks[batch] = handles.merge([Marked(digest), *inputs])
        items = marks.get(result) or tools.marks.of([result])
        if not tools.comparer.has_same(ITEMS, self._saved[0], items.mark):
            raise OutdatedError("its maps are not known to have the same items and arguments as before")
        tools.check(self._intact, [items.sources])


class _Additions(pickle.Unpickler):
    def __init__(self, data: bytes, result: Handle) -> None:
        super().__init__(io.BytesIO(data))
        self._result = result

    def persistent_load(self, pid: Any) -> object:
        if pid != "the result":
            raise pickle.UnpicklingError("it has an object of one of the script's variables")
        return self._result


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
