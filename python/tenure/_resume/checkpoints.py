"""What `checkpoint` does with a name: it loads the saved value, calls the function, or does both."""

import functools
import sys
from collections.abc import Callable, Container, Mapping
from typing import Any, NamedTuple

from tenure._batches import completing
from tenure._batches.batch import Batch
from tenure._inspection import modules
from tenure._native import ObjectRef
from tenure._resume import draws, handles
from tenure._resume.comparison import Agreement, Comparer, OutdatedError
from tenure._resume.digests import Digest, Handle, Marked
from tenure._resume.index import Found, Index, Items
from tenure._resume.inputs import InputReader, Inputs, Reach
from tenure._resume.loader import Loader
from tenure._resume.maps import ITEMS, Maps
from tenure._resume.notices import Reasons
from tenure._resume.reads import Reads
from tenure._resume.saver import Named, Saver, script_class
from tenure._resume.stems import Stems


class _Request(NamedTuple):
    name: str
    call: Callable[[], object]
    read: Callable[[], Reach]


class _Called(NamedTuple):
    result: Handle
    inputs: Inputs
    draws: draws.Draws | None
    imports: list[str]
    items: Marked | None


class Checkpoints:
    def __init__(
        self,
        index: Index,
        reader: InputReader,
        marks: handles.Marks,
        comparer: Comparer,
        loader: Loader,
        saver: Saver,
    ) -> None:
        self._index, self._reader, self._marks = index, reader, marks
        self._comparer, self._loader, self._saver = comparer, loader, saver
        self._stems = Stems(index, marks, comparer.is_same)
        self._sequences = draws.Sequences(index.draw_starts)
        self.reads = Reads(index, loader.has_only_numbers)
        self.puts = set[int]()
        self._changed_by_calls = set[str]()
        """Variables such as a list of the calls made, which differ once calls are skipped."""
        self._outdated = Reasons("is computed again")

    def load_or_call(
        self, name: str, function: Callable[..., Any], args: tuple[object, ...], kwargs: Mapping[str, object]
    ) -> Handle:
        saved = self._index.latest(name)
        read = functools.partial(self._reader.read, function, args, kwargs)
        request = _Request(name, functools.partial(function, *args, **kwargs), read)
        states = self._sequences.look_at((reach := read()).generators)
        if saved:
            try:
                agreement = self._check(saved, reach, states)
            except OutdatedError as error:
                self._outdated.warn(name, str(error))
            else:
                return self._use(request, saved, reach, states, agreement)
        return self._keep(name, self._call(request, reach, bool(saved)), sets_aside=bool(saved))

    def _check(self, saved: list[Found], reach: Reach, states: Mapping[str, str]) -> Agreement:
        entry, stamp = saved[0].entry, saved[-1].stamp
        waits = entry.kind == "put" or (entry.items is not None and _items_in(saved) < entry.items[2])
        agreement = self._comparer.compare(
            saved[0], reach, not self._stems.follows_a_replaced_value(stamp), waits
        )
        if any(script_class(name) is None for it in saved for name in it.entry.classes or ()):
            raise OutdatedError("its value has a class that the script has yet to define")
        if entry.draws and not self._sequences.are_in_step(entry.draws, states):
            raise OutdatedError("it comes at another place in the sequence of a seeded generator")
        if agreement.reordered and entry.items is None and entry.kind != "record":
            raise OutdatedError(
                f"{agreement.reordered} has a set whose order differs in each process. Use a sorted list, or "
                "set PYTHONHASHSEED"
            )
        if (source := self.reads.source_of(stamp)) is not None:
            raise OutdatedError(f"the script may have read {source!r}, which has been computed again")
        self._check_sources(reach.sources, saved)
        if self._stems.may_follow_a_change(stamp):
            for variable in sorted(self._reader.changed_in_place(reach) - self._changed_by_calls):
                raise OutdatedError(f"{variable} has been changed in place, perhaps by a new result")
        return agreement

    def _check_sources(self, sources: list[frozenset[str]], saved: list[Found]) -> None:
        if (source := self._stems.changed(sources, {it.stamp for it in saved})) is not None:
            raise OutdatedError(f"it stems from {source!r}, which may have another value now")

    def _use(
        self,
        request: _Request,
        saved: list[Found],
        reach: Reach,
        states: Mapping[str, str],
        agreed: Agreement,
    ) -> Handle:
        if (entry := saved[0].entry).items is None:
            result: Handle = handles.after(agreed.verdict, self._loader.handle(saved[0]))
        elif agreed.reordered or _items_in(saved) < entry.items[2]:
            return self._complete(request, saved, reach, entry.items[2], agreed)
        else:
            parts = self._parts(saved, agreed)
            result = Batch(entry.name, [it.start for it in parts], [*parts.values()], entry.items[2])
        draws.repeat(entry.draws or {}, reach.generators, states)
        self.reads.note_name(entry.name, sets_aside=False)
        self._marks.name(result, entry.name, agreed.verdict)
        return result

    def _parts(self, saved: list[Found], agreed: Agreement) -> dict[range, ObjectRef[Any]]:
        return {span: handles.after(agreed.verdict, it) for span, it in self._loader.parts(saved).items()}

    def _complete(
        self, request: _Request, saved: list[Found], reach: Reach, length: int, agreed: Agreement
    ) -> Handle:
        """Only a call shows whether a batch still has the same items. It runs no part that is not needed."""
        name, holding_back = request.name, functools.partial(completing.call_holding_back, request.call)
        called = self._call(request._replace(call=holding_back), reach)
        if not isinstance(batch := called.result, Batch) or called.items is None or len(batch) != length:
            raise ValueError(
                f"The checkpoint {name!r} was a batch of {length:,} items, and is now {batch!r}. "
                + self._comparer.run.how_to_start_afresh()
            )
        try:
            if not self._comparer.has_same_items(saved[0], called.items.mark):
                raise OutdatedError("its maps are not known to have the same items and arguments as before")
            self._check_sources([called.items.sources], saved)
        except OutdatedError as error:
            self._outdated.warn(name, str(error))
            return self._keep(name, called, sets_aside=True)
        parts = self._parts(saved, agreed)
        called = called._replace(result=completing.completed(batch, parts))
        return self._keep(name, called, sets_aside=False, loaded=parts, verdict=agreed.verdict)

    def _call(self, request: _Request, reach: Reach, sets_aside: bool = False) -> _Called:
        changed = self._reader.changed_in_place(reach) if sets_aside or self._stems.has_changes else None
        before, maps, known_modules = (
            draws.states_of(reach.generators),
            Maps(self._marks, reach.variables),
            len(sys.modules),
        )
        token = completing.on_map.set(maps.note)
        try:
            result = request.call()
        finally:
            completing.on_map.reset(token)
        if not isinstance(result, ObjectRef | Batch):
            kind = type(result).__name__
            raise TypeError(
                f"The function of the checkpoint {request.name!r} must return a handle or a batch, "
                f"not {kind}."
            )
        new = [*sys.modules][known_modules:] if len(sys.modules) > known_modules else []
        imports = [it for it in new if modules.is_job(it)]
        if changed is not None:
            self._changed_by_calls |= self._reader.changed_in_place(reach) - changed
        self._reader.note_call(reach, imports)
        inputs = reach.inputs
        if imports:
            inputs = inputs.with_those_of_imports(request.read().inputs)
        items = maps.mark(result) if isinstance(result, Batch) else None
        if items is not None and isinstance(items.mark, Digest):
            inputs = inputs._replace(own=inputs.own | {ITEMS: items.mark})
        elif items is not None and isinstance(items.mark, ObjectRef):
            inputs = inputs._replace(pending={**inputs.pending, ITEMS: items.mark})
        return _Called(result, inputs, draws.since(before, reach.generators), imports, items)

    def _keep(
        self,
        name: str,
        called: _Called,
        sets_aside: bool,
        loaded: Container[range] = (),
        verdict: ObjectRef[Digest] | None = None,
    ) -> Handle:
        """Has the new results saved. They replace all that the name had, unless they complete it."""
        results: dict[Items | None, ObjectRef[Any]]
        if isinstance(result := called.result, Batch):
            parts = zip(result._spans(), result._parts, strict=True)
            results = {(span.start, span.stop, len(result)): it for span, it in parts if span not in loaded}
        else:
            results = {None: result}
        generation = self._index.generations.get(name, 0) + sets_aside
        self._comparer.warn_of_unread(name, called.inputs.common | called.inputs.own)
        is_nested = completing.on_map.get() is not None
        for items, it in results.items():
            is_put = hash(it) in self.puts
            self._saver.add(
                Named(
                    name,
                    it,
                    called.inputs,
                    called.draws,
                    generation,
                    called.imports,
                    is_put,
                    items,
                    is_nested,
                )
            )
        self._stems.note_call(name, results, sets_aside)
        self.reads.note_name(name, sets_aside)
        self._marks.name(result, name, verdict)
        return result


def _items_in(parts: list[Found]) -> int:
    return sum(items[1] - items[0] for it in parts if (items := it.entry.items))
