"""What `checkpoint` does with a name: it loads the saved value, calls the function, or does both."""

import functools
import sys
import time
from collections.abc import Callable, Container, Mapping
from typing import Any, NamedTuple

from tenure._batches import completing
from tenure._batches.batch import Batch
from tenure._inspection import modules
from tenure._native import ObjectRef
from tenure._resume import changes, channels, draws, format_1, handles, overlaps, seeding, tallies
from tenure._resume.comparison import AFTERWARDS, Agreement, Comparer, OutdatedError, remedy
from tenure._resume.digests import Digest, Handle, Marked
from tenure._resume.index import Changes, Entry, Found, Index, Items
from tenure._resume.inputs import HANDLES, InputReader, Inputs, Reach
from tenure._resume.loader import Loader
from tenure._resume.maps import ITEMS, Maps
from tenure._resume.notices import Reasons
from tenure._resume.reads import Reads
from tenure._resume.saver import Named, Saver, script_class
from tenure._resume.stems import Stems
from tenure._resume.tallies import Tallies


class _Request(NamedTuple):
    name: str
    call: Callable[[], object]
    read: Callable[[], Reach]
    threads: set[int]
    """Those that have been in a checkpoint meanwhile. With two, nothing shows which has changed what."""

    def holding_back(self) -> "_Request":
        return self._replace(call=functools.partial(completing.call_holding_back, self.call))


class _Called(NamedTuple):
    result: Handle
    inputs: Inputs
    draws: draws.Draws | None
    imports: list[str]
    items: Marked | None
    changes: Changes | None
    afterwards: Marked | None
    tallies: list[str]
    additions: str | None
    seeded: list[str] | None
    reach: Reach
    """As it is after the call."""


class Checkpoints:
    def __init__(
        self,
        index: Index,
        reader: InputReader,
        marks: handles.Marks,
        comparer: Comparer,
        loader: Loader,
        saver: Saver,
        tallies: Tallies,
    ) -> None:
        self._index, self._reader, self._marks = index, reader, marks
        self._comparer, self._loader, self._saver = comparer, loader, saver
        self._stems = Stems(index, marks, comparer.is_same, comparer.is_worth_waiting_for, loader.handle)
        self._sequences = draws.Sequences(index.draw_starts)
        self.reads = Reads(index, loader)
        self.puts = set[int]()
        self._tallies, self._overlaps = tallies, overlaps.Overlaps()
        self._repeated = Reasons("has its function called again")
        self._unsaved = Reasons("will be computed again by a later launch")
        self._outdated = Reasons("is computed again")

    def load_or_call(
        self, name: str, function: Callable[..., Any], args: tuple[object, ...], kwargs: Mapping[str, object]
    ) -> Handle:
        read = functools.partial(self._reader.read, function, args, kwargs)
        with self._overlaps.noting() as threads:
            return self._answer(_Request(name, functools.partial(function, *args, **kwargs), read, threads))

    def _answer(self, request: _Request) -> Handle:
        saved = self._index.latest(name := request.name)
        self._tallies.check(name, reach := request.read())
        self._comparer.check_skipped(reach)
        variables = changes.states_of(reach) if self._index.draw_starts else {}
        states = self._sequences.look_at(reach.generators, variables)
        if saved:
            try:
                agreement = self._check(saved, reach, states)
            except OutdatedError as error:
                self._outdated.warn(name, str(error))
            else:
                if intact := self._intact(saved):
                    return self._use(request, intact, reach, states, agreement)
        return self._keep(name, self._call(request, reach), sets_aside=bool(saved))

    def _intact(self, saved: list[Found]) -> list[Found]:
        return [it for it in saved if it.file.path not in self._index.damaged_files]

    def _check(self, saved: list[Found], reach: Reach, states: Mapping[str, str]) -> Agreement:
        entry, stamp = saved[0].entry, saved[-1].stamp
        waits = entry.kind == "put" or (
            entry.items is not None and _items_in(self._intact(saved)) < entry.items[2]
        )

        def is_explained(inputs: list[str]) -> bool:
            has_only_handles = all(it.startswith(HANDLES) for it in inputs)  # Tasks read without the script.
            return self._stems.may_explain_a_difference(
                stamp, bool if has_only_handles else self.reads.may_have_read
            )

        follows_a_change = self._stems.follows_a_replaced_value(stamp)
        agreement = self._comparer.compare(saved[0], reach, is_explained if follows_a_change else None, waits)
        if stamp.is_format_1:
            reached = self._tallies.read_among(format_1.mutable_variables(reach))
            reached += self._tallies.read_among(
                reach.variables.tallies.keys() - reach.variables.only_in_workers, reach
            )
            for it in reached or format_1.likely_changes(reach, self._comparer.is_unimported):
                raise OutdatedError(f"the release that saved it has no record of what its call did to {it}")
        if any(script_class(name) is None for it in saved for name in it.entry.classes or ()):
            raise OutdatedError("its value has a class that the script has yet to define")
        drawn = self._compared_draws(entry)
        for name in (it for it in self._tallies.read_among(drawn) if states.get(it) != drawn[it][0]):
            raise OutdatedError(f"the script rewinds {name}, which has no seed")
        if not self._sequences.are_in_step(drawn, states):
            raise OutdatedError("it comes at another place in the sequence of a seeded generator")
        for name, change in self._changed_by(entry).items():
            is_made_already = change[0] == changes.ABSENT != states.get(name, changes.ABSENT)
            is_in_step = change[0] == changes.ANYTHING or self._sequences.are_in_step({name: change}, states)
            if is_made_already or not is_in_step:
                raise OutdatedError(f"it changes {name}, which is not as it was. {remedy(name)}")
        may_show_order = entry.kind != "record" or reach.variables.in_the_driver
        if agreement.reordered and entry.items is None and may_show_order:
            raise OutdatedError(
                f"{agreement.reordered} has a set whose order differs in each process. Use a sorted list, or "
                "set PYTHONHASHSEED"
            )
        if (source := self.reads.source_of(stamp, reach)) is not None:
            raise OutdatedError(f"the script may have read {source!r}, which has been computed again")
        self._check_sources(reach.sources, saved)
        return agreement

    def _compared_draws(self, entry: Entry) -> draws.Draws:
        return {
            name: it
            for name, it in (entry.draws or {}).items()
            if name not in (entry.seeded or ()) and name.removesuffix(".mtrand") not in self._comparer.despite
        }

    def _changed_by(self, entry: Entry) -> dict[str, list[str]]:
        changed = Changes(*entry.changes).variables if entry.changes else {}
        imported = (it for it in changed if it.startswith(changes.IMPORT) and it.split()[-1] in sys.modules)
        ignored = {*imported, *(it for it in changed if it in self._comparer.despite)}
        return {name: it for name, it in changed.items() if name not in ignored}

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
        entry = saved[0].entry
        if entry.items is not None and (agreed.reordered or _items_in(saved) < entry.items[2]):
            return self._complete(request, saved, reach, entry.items[2], agreed)
        if saved[0].stamp.is_format_1 and not format_1.is_seen_to_change_nothing(entry, reach):
            return self._try_out(request, saved, reach, agreed)
        added = self._tallies.read_among(entry.tallies, reach)
        lost = added if added and not tallies.can_add(entry, added, reach) else []
        if missing := lost or self._restore(request, entry, reach, states):
            self._repeated.warn(
                entry.name, f"its change to {missing[0]} cannot be restored. {remedy(missing[0])}"
            )
            return self._repeat(request, saved, reach, agreed)
        drawn = entry.draws or {}
        # If the call did not seed a generator after all, that has no seed, and any state will do.
        may_have_seeded = seeding.may_be_unseen(reach.variables.in_the_driver, entry.seeded is not None)
        self._sequences.repeat(
            drawn,
            reach.generators,
            states,
            drawn if may_have_seeded else entry.seeded or (),
            self._compared_draws(entry),
        )
        self._tallies.note_call(entry.tallies, reach, is_skipped=True)
        if saved[0].stamp.is_format_1:
            self._tallies.unrecorded.update(format_1.mutable_variables(reach))
        self._comparer.note_skipped(entry.name, agreed)
        result = self._load(saved, reach, agreed)
        if added:
            tallies.add(entry, added, reach, result)
        return result

    def _restore(self, request: _Request, entry: Entry, reach: Reach, states: Mapping[str, str]) -> list[str]:
        """Returns the variables if it cannot. A local one that has another state is left alone."""
        changed = self._changed_by(entry)
        if unimported := [it for it in changed if it not in states and changed[it][0] != changes.ABSENT]:
            return unimported
        names = [
            it
            for it, (then, _) in changed.items()
            if then in (changes.ANYTHING, states.get(it, changes.ABSENT))
        ]
        if not names or entry.changes is None:
            return []
        self._reader.note_call(changed=names)
        return [] if changes.restore(Changes(*entry.changes), names, reach, request.read) else names

    def _repeat(self, request: _Request, saved: list[Found], reach: Reach, agreed: Agreement) -> Handle:
        """Calls the function for what it changes. If that is the same as before, the saved value stands."""
        called = self._call(request.holding_back(), reach)
        if (
            (left := called.afterwards) is not None
            and not self._comparer.unlike_once_imported(agreed.unimported, called.reach)
            and not self._tallies.read_among(called.tallies, called.reach)
            and not any(map(self._loader.has_paths, saved))  # The call may have written those files again.
            and self._comparer.has_same(AFTERWARDS, saved[0], left.mark)
            and self._stems.changed([left.sources], {it.stamp for it in saved}) is None
        ):
            return self._load(saved, reach, agreed, is_called=True)
        return self._keep(request.name, called, sets_aside=True)

    def _try_out(self, request: _Request, saved: list[Found], reach: Reach, agreed: Agreement) -> Handle:
        """Format 1 has no record of what a call changes, so only a call can show that."""
        self._repeated.warn(request.name, "the release that saved it has no record of what its call changed")
        called = self._call(request.holding_back(), reach)
        if (
            not called.changes
            and (called.draws or {}).keys() <= (saved[0].entry.draws or {}).keys()
            and not any(map(self._loader.has_paths, saved))
        ):
            return self._load(saved, reach, agreed, is_called=True)
        return self._keep(request.name, called, sets_aside=True)

    def _load(self, saved: list[Found], reach: Reach, agreed: Agreement, is_called: bool = False) -> Handle:
        if (entry := saved[0].entry).items is None:
            result: Handle = handles.after(agreed.verdict, self._loader.handle(saved[0]))
        else:
            parts = self._parts(saved, agreed)
            result = Batch(entry.name, [it.start for it in parts], [*parts.values()], entry.items[2])
        self.reads.note_name(entry.name, result, reach, is_called, sets_aside=False)
        self._marks.name(result, entry.name, agreed.verdict)
        return result

    def _parts(self, saved: list[Found], agreed: Agreement) -> dict[range, ObjectRef[Any]]:
        return {span: handles.after(agreed.verdict, it) for span, it in self._loader.parts(saved).items()}

    def _complete(
        self, request: _Request, saved: list[Found], reach: Reach, length: int, agreed: Agreement
    ) -> Handle:
        """Only a call shows whether a batch still has the same items. It runs no part that is not needed."""
        name, called = request.name, self._call(request.holding_back(), reach)
        if not isinstance(batch := called.result, Batch) or called.items is None or len(batch) != length:
            raise ValueError(
                f"The checkpoint {name!r} was a batch of {length:,} items, and is now {batch!r}. "
                + self._comparer.run.how_to_start_afresh()
            )
        try:
            if not self._comparer.has_same(ITEMS, saved[0], called.items.mark):
                raise OutdatedError("its maps are not known to have the same items and arguments as before")
            for it in self._comparer.unlike_once_imported(agreed.unimported, called.reach):
                raise OutdatedError(f"{it} is not as it was. {remedy(it)}")
            self._check_sources([called.items.sources], saved)
        except OutdatedError as error:
            self._outdated.warn(name, str(error))
            return self._keep(name, called, sets_aside=True)
        parts = self._parts(saved, agreed)
        called = called._replace(result=completing.completed(batch, parts))
        if len(saved) < len(self._index.latest(name)):  # Later names may stem from the damaged parts.
            return self._keep(name, called, sets_aside=True, verdict=agreed.verdict)
        return self._keep(name, called, sets_aside=False, loaded=parts, verdict=agreed.verdict)

    def _call(self, request: _Request, reach: Reach) -> _Called:
        began = time.monotonic()
        before, maps, known_modules = (
            draws.states_of(reach.generators),
            Maps(self._marks, reach.variables),
            len(sys.modules),
        )
        lists, threads = changes.of_the_interpreter(reach), overlaps.other_threads()
        token = completing.on_map.set(maps.note)
        try:
            with (
                seeding.watching(reach.variables.in_the_driver, reach.generators, before) as seeded,
            ):
                sizes, result = tallies.sizes_of(reach), request.call()
                grown = [name for name, it in tallies.sizes_of(reach).items() if it != sizes.get(name)]
                added = tallies.additions_since(sizes, grown, reach)
        finally:
            completing.on_map.reset(token)
        at_work = overlaps.at_work_since(threads)
        if later := self._tallies.read_among(tallies.left_to_callbacks(sizes, reach), reach):
            grown, added = [*dict.fromkeys(grown + later)], {}
        if not isinstance(result, ObjectRef | Batch):
            kind = type(result).__name__
            raise TypeError(
                f"The function of the checkpoint {request.name!r} must return a handle or a batch, "
                f"not {kind}."
            )
        new = [*sys.modules][known_modules:] if len(sys.modules) > known_modules else []
        imports = [it for it in new if modules.is_job(it)]
        inputs, after, changed, afterwards = reach.inputs, reach, None, None
        others = [name for name, it in changes.of_the_interpreter(reach).items() if it != lists[name]]
        if imports or others or not self._reader.is_current(reach):
            self._reader.note_call(imported=imports)
            self._comparer.check_skipped(after := request.read())
            inputs = inputs.with_those_of_imports(after.inputs) if imports else inputs
            if changed := changes.between(reach, after, imports, others, self._comparer.despite):
                self._reader.note_call(changed=changed.variables)
                self._tallies.check_changes(request.name, changed)
                afterwards = changes.mark_of(changed, after, result)
        touched = [*self._tallies.read_among(added, reach), *(changed.variables if changed else ())]
        is_alone = len(request.threads) == 1 and not overlaps.able_to_change(at_work, touched, reach)
        changed = changed._replace(patch=None) if changed and not is_alone else changed
        if imports:  # Nothing shows what the call has added to the variables of those.
            grown += (
                after.variables.tallies.keys()
                - reach.variables.tallies.keys()
                - after.variables.only_in_workers
            )
        self._tallies.note_call(grown, reach, is_skipped=False)
        needed = {it: added[it] for it in self._tallies.read_among(added, reach)} if is_alone else {}
        additions = changes.dump(needed, reach, after if changed else None, result) if needed else None
        for it in self._tallies.read_among(grown, reach) if additions is None else ():
            self._unsaved.warn(request.name, f"what it adds to {it} cannot be saved. {remedy(it)}")
        items = maps.mark(result) if isinstance(result, Batch) else None
        inputs = inputs.with_mark(ITEMS, items).with_mark(AFTERWARDS, afterwards)
        drawn = draws.since(before, reach.generators, seeded or ())
        self._tallies.check_rewinds(
            request.name, self._sequences.rewound(drawn or {}, began) - {*(seeded or ())}
        )
        return _Called(
            result, inputs, drawn, imports, items, changed, afterwards, grown, additions, seeded, after
        )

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
                    called.changes,
                    called.tallies,
                    called.additions,
                    called.seeded,
                    is_put,
                    items,
                    is_nested,
                )
            )
        if sets_aside:
            # Nothing shows whether what could not be saved is the same.
            is_unknown = called.additions is None and self._tallies.read_among(called.tallies, called.reach)
            effects = () if is_unknown else (called.changes and called.changes.variables, called.additions)
            old = self._index.latest(name)[0].entry
            self._stems.note_replacement(old, result, effects, channels.may_write(called.reach))
        self._stems.note_call(name, results, sets_aside)
        self.reads.note_name(name, result, called.reach, True, sets_aside)
        self._marks.name(result, name, verdict)
        return result


def _items_in(parts: list[Found]) -> int:
    return sum(items[1] - items[0] for it in parts if (items := it.entry.items))
