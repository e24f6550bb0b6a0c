"""The caller's side of `f.map`: it submits every part before it returns."""

import itertools
from collections.abc import Iterable, Sequence
from typing import Any
from weakref import WeakKeyDictionary

from tenure._api import session
from tenure._api.options import Options, whole_number
from tenure._api.remote import TaskFunction
from tenure._batches import columns, completing, sizes, together
from tenure._batches.batch import Batch
from tenure._batches.harness import Harness
from tenure._batches.parts import Part
from tenure._batches.plan import Fixed, Source, Submitter
from tenure._batches.running import run_part
from tenure._functions import loaded
from tenure._native import ObjectRef
from tenure.exceptions import StateError

_paces = WeakKeyDictionary[object, sizes.Pace]()


def submit_map(
    function: TaskFunction[Any],
    iterables: Sequence[Iterable[Any]],
    keywords: dict[str, Any],
    chunksize: int | None,
) -> Batch[Any]:
    chunksize = _checked_size(chunksize, function._options)
    snapshots = columns.Snapshots()
    originals, length = columns.read(iterables, snapshots)
    table = snapshots.restored(originals)
    function._function.check_call((len(table), *keywords), (None,) * len(table), keywords)
    end_map = completing.begin_map(function, table, originals, keywords)
    lists = [it for it in originals if type(it) is list]
    has_an_array = any(map(columns.is_array_of_objects, iterables))
    is_together = together.do_arguments_share(lists, keywords, has_an_array)
    if together.may_return_a_member([function._function.function, *keywords.values(), *lists]):
        chunksize = 1
    # Parts take longer than single calls, and the runtime judges a task's time by that of its namesakes.
    name = f"{function._options.name or function._function.name}.map"
    function = function._with_options(name=name)
    # A task's batch must be cut alike in each of its runs, since the task may return it.
    pace = sizes.Pace() if loaded.is_worker else _paces.setdefault(function._function, sizes.Pace())
    starts = _starts(table, length, chunksize, pace)
    spans = list(itertools.starmap(range, itertools.pairwise([*starts, length])))

    client, given = session.client(), [*keywords.values(), *lists]
    # If the caller's state has changed while the items were pickled, the loop takes another turn.
    for frozen in function._freeze(client, given):
        packer, manifest = columns.Packer(), frozen.manifest
        if not is_together:
            packed = manifest.filled_by(packer.arguments, table, spans)
            code = packer.store(frozen.code) if len(spans) < length else None
            fixed = Fixed(
                keywords, list(packer.definitions.values()), code, frozen.options, {}, chunksize is None
            )
            harnesses = [manifest.filled_by(client.put, Harness(run_part, fixed))] * len(spans)
            manifest.handles += map(hash, packer.inputs)
            is_together = together.does_code_know(manifest, given)
        if is_together and length:
            _check_unchanged(table, originals)
            starts, spans = [*range(length)], [range(it, it + 1) for it in range(length)]
            fixed = Fixed(keywords, [], None, frozen.options, {})
            harnesses, packed = manifest.filled_by(together.pack, packer, table, length, fixed)
            manifest.handles += map(hash, packer.inputs)

    def submit_part(number: int) -> ObjectRef[Part]:
        own: list[tuple[Source, Any]] = packed[number]
        own = [(source, it() if type(source) is int else it) for source, it in own]
        return Submitter(client, frozen.template, harnesses[number], fixed.inputs()).submit(
            spans[number], own, None
        )

    parts = completing.Parts(submit_part, starts, [it for it in table if isinstance(it, Batch)])
    batch = Batch[Any](name, starts, parts, length, frozen.options.verify)
    batch._pace, batch._stored_items = pace, packer.stored
    end_map(batch)
    return batch


def _check_unchanged(table: list[columns.Column], originals: list[columns.Column]) -> None:
    if any(it is not original for it, original in zip(table, originals, strict=True)):
        raise StateError(
            "An iterator that was given to map() changed an item after yielding it, and a copy of the item "
            "would lose what it shares with its class or another argument. Yield a new object each time."
        )


def _checked_size(chunksize: int | None, options: Options) -> int | None:
    if options.num_returns != 1:
        raise ValueError(f"map() needs num_returns=1, not {options.num_returns}. Return a tuple instead.")
    if chunksize is not None:
        chunksize = whole_number(1, 2**63)("chunksize", chunksize)
    if options.timeout is None and not options.retry_exceptions:
        return chunksize
    if chunksize not in (None, 1):
        raise ValueError(
            "With timeout or retry_exceptions, each item is a task of its own, so chunksize can only be 1."
        )
    return 1


def _starts(table: list[columns.Column], length: int, chunksize: int | None, pace: sizes.Pace) -> list[int]:
    """The index of each part's first item."""
    cuts = set[int]().union(*map(columns.needed_cuts, table))
    if chunksize is not None or not any(isinstance(it, Batch) for it in table):
        cuts.update(range(0, length, chunksize or sizes.part_size(length, pace)))
    return sorted(it for it in cuts if it < length)
