"""Caches last from task to task, so **their results must stay as their functions returned them.**

Each result is digested as it is stored, and joins a ledger when its task ends. A later task's change to it
is undone. An entry is dropped if its own task has changed it, or has computed it beside an undone change.
"""

import functools
import gc
import time
import weakref
from collections.abc import Callable
from typing import Any, Protocol

from tenure._inspection import digests
from tenure._inspection.digests import properties
from tenure._inspection.digests.caches import Cache
from tenure._inspection.digests.contents import Contents
from tenure._inspection.digests.ledger import Change, Ledger
from tenure._inspection.digests.objects import Objects
from tenure._inspection.modules import ABSENT
from tenure._inspection.reach import Cached
from tenure._native import Signs, observe_misses

_FREE_S = 0.05
"""Past this, checks may take half of a task's time. Results that are cheaper to compute again are dropped."""


class Store(Protocol):
    name: str
    is_strict: bool
    """Whether an entry is dropped if it was stored beside a change, even one that the task has put back."""

    def size(self) -> int: ...

    def use_count(self) -> int | None:
        """How often it has handed out a result, if it knows."""

    def results(self, last: int | None = None) -> list[object]:
        """With `last`, at least that many of the newest."""

    def drop(self, last: int | None) -> bool:
        """Drops all, or at least the newest. Returns whether this worker may compute them again."""


class _Function:
    """One under `functools.cache` or `lru_cache`."""

    is_strict = False

    def __init__(self, cached: Any, name: str) -> None:
        self._cached, self.name = weakref.ref(cached), name

    def size(self) -> int:
        return 0 if (cached := self._cached()) is None else Cached.cache_info(cached).currsize

    def use_count(self) -> int | None:
        return 0 if (cached := self._cached()) is None else sum(Cached.cache_info(cached)[:2])

    def results(self, last: int | None = None) -> list[object]:
        return [] if (cached := self._cached()) is None else Cache(cached, frozenset()).results(last)

    def drop(self, last: int | None) -> bool:
        """A function that has returned `None` was called for its effect, so its cache is a set-up's flag."""
        may_run_again = not any(it is None for it in self.results())
        if (cached := self._cached()) is not None:
            Cached.cache_clear(cached)
        return may_run_again


class _Property:
    """One `cached_property` of one object."""

    is_strict = True

    def __init__(self, holder: object, attribute: str, name: str) -> None:
        self._holder, self._attribute, self.name = holder, attribute, name
        self.place = id(holder), attribute

    def size(self) -> int:
        return len(self.results())

    def use_count(self) -> int | None:
        return None

    def results(self, last: int | None = None) -> list[object]:
        return [it for _, it in Cache(self._holder, frozenset([self._attribute])).entries()]

    def drop(self, last: int | None) -> bool:
        properties.forget(self._holder, self._attribute)
        return True


class _Fresh:
    """What the running task has stored in one cache."""

    def __init__(self) -> None:
        self.count = 0
        self.digests: dict[int, int] = {}
        """By the `id` of each mutable result. To hold those would keep them after a bounded cache has not."""
        self.is_beside_a_change = self.is_unchecked = False


class Entries:
    """Those of one region's caches."""

    def __init__(self, scope: digests.Scope) -> None:
        self._contents = Contents(scope)
        self.ledger = Ledger(scope)
        self._sizes: dict[Store, int] = {}
        """For the caches that the ledger has results of."""
        self._use_counts: list[int | None] = []
        """Theirs at the last check. Results that no task has been given since need none."""
        self._fresh: dict[Store, _Fresh] = {}
        self._observed = weakref.WeakSet[Any]()
        self._functions: list[Store] = []
        self._properties = set[tuple[int, str]]()
        self._began = self._spent_s = 0.0
        self._is_noting = False

    def changes_to_old(self) -> list[Change]:
        """The results that the running task has found in a cache, and changed."""
        counts = [it.use_count() for it in self._sizes]
        if not self._sizes or (None not in counts and counts == self._use_counts and not self._fresh):
            return []
        found = self.ledger.changes()
        self._use_counts = [] if found else counts
        return found

    def note_signs(self, signs: Signs) -> None:
        """While those hold, there is no change and no work."""
        signs.add_length(self._fresh, 0)
        signs.add_length(self._sizes, len(self._sizes))
        self.ledger.note_signs(signs, self.changes_to_old)
        if self._sizes:
            signs.add_call(False, self.has_work)

    def has_work(self) -> bool:
        """Whether any cache has gained or lost an entry."""
        return bool(self._fresh) or (
            bool(self._sizes) and any(it.size() != size for it, size in self._sizes.items())
        )

    def observe(
        self, caches: list[Cache], scope: digests.Scope, on_result: Callable[[Store, object], object]
    ) -> None:
        """`on_result` is to pass each store and result on to `note`."""
        filled = [it for it in caches if it.properties and it.entries()]
        names = (
            (it.holder, *each) for it in filled for each in properties.names_of(it, self._contents).items()
        )
        self.take(*(_Property(*it) for it in names if (id(it[0]), it[1]) not in self._properties))
        for cached in [it.holder for it in caches if not it.properties and it.holder not in self._observed]:
            self._observed.add(cached)
            name = f"{vars(cached).get('__module__')}.{vars(cached).get('__qualname__')}"
            function = next(
                (it for it in gc.get_referents(cached) if it is vars(cached).get("__wrapped__")), None
            )
            if function is not None and not scope.is_local(name):
                store = _Function(cached, name)
                observe_misses(cached, function, functools.partial(on_result, store))
                self._functions.append(store)
                self.take(store)

    def take(self, *stores: Store) -> None:
        """Their entries are an import's or a set-up's."""
        if filled := [it for it in stores if it.size() != self._sizes.get(it, 0) and it not in self._fresh]:
            for store in filled:
                self._keep(store, None)
            self.ledger.accept()

    def accept(self) -> None:
        """Imports or set-ups have run, which may have filled caches or changed their results."""
        self.take(*self._functions)
        if self.ledger.may_have_changed():
            self.ledger.accept()

    def note(self, store: Store, result: object, has_task_changed: Callable[[], bool]) -> None:
        """A function has computed a result, which is about to be stored."""
        if not self._fresh:
            self._began, self._spent_s = time.perf_counter(), 0.0
        if (fresh := self._fresh.get(store)) is None:
            fresh = self._fresh[store] = _Fresh()
        fresh.count += 1
        if fresh.is_unchecked:
            return
        began = time.perf_counter()
        if self._is_noting or self._spent_s > _FREE_S + (began - self._began) / 2:
            fresh.is_beside_a_change = True
            fresh.is_unchecked = self._is_noting or bool(self._contents.of_parts([result]).children)
            return
        self._is_noting = True
        try:
            fresh.is_beside_a_change = fresh.is_beside_a_change or has_task_changed()
            if (digest := self._digest_of(result)) is not None:
                fresh.digests[id(result)] = digest
        except RecursionError:  # The cached function itself has stayed within the limit.
            fresh.is_unchecked = True
        finally:
            self._is_noting = False
            self._spent_s += time.perf_counter() - began

    def _digest_of(self, result: object) -> int | None:
        try:
            if not self._contents.of_parts([result]).children:
                return None
            return Objects(self._contents, watches=False).digests_of([result], [])[0].digest
        finally:
            self._contents.forget_values()

    def changes_to_new(self) -> list[Change]:
        """The results that the running task has both computed and changed."""
        return (
            []
            if not self._fresh
            else [
                Change(store.name, ABSENT, it)
                for store, fresh in [*self._fresh.items()]
                if fresh.digests and not fresh.is_unchecked
                for it in store.results(fresh.count)
                if id(it) in fresh.digests and fresh.digests[id(it)] != self._digest_of(it)
            ]
        )

    def end_task(self, has_undone: bool, spoilt: set[str], trusts_new: bool) -> list[str]:
        """Drops what must not last. Returns the names of the caches that a new worker must fill instead.

        `spoilt` names those with a change that is not undone. Without `trusts_new`, the task has changed a
        result of its own, from which it may have computed any other.
        """
        fresh = self._fresh.copy()
        self._fresh.clear()
        stuck = [it.name for it in self._sizes if it.name in spoilt and not it.drop(None)]
        for store, stored in fresh.items():
            is_doubtful = stored.is_beside_a_change and (has_undone or store.is_strict)
            if (stored.is_unchecked or is_doubtful or not trusts_new) and not store.drop(stored.count):
                stuck.append(store.name)
        changed = [it for it in {*fresh, *self._sizes} if it in fresh or it.size() != self._sizes[it]]
        renewed = [it for it in changed if self._keep(it, fresh.get(it))]
        if renewed or spoilt:
            self.ledger.accept()
        return stuck

    def _keep(self, store: Store, fresh: _Fresh | None) -> bool:
        """Returns whether the ledger has other results than before."""
        size, known = store.size(), self._sizes.get(store)
        has_only_grown = fresh is not None and known is not None and size == known + fresh.count
        if fresh is not None and not fresh.digests and (known is None or has_only_grown):
            self._sizes.update({store: size} if has_only_grown else {})
            return False
        results = store.results(fresh.count if fresh is not None and has_only_grown else None)
        self.ledger.add(store.name, results, key=store, replaces=not has_only_grown)
        self._sizes[store] = size
        if not size:
            del self._sizes[store]
        if isinstance(store, _Property):
            (self._properties.add if size else self._properties.discard)(store.place)
        return True


def note_property(
    on_result: Callable[[Store, object], object], holder: object, attribute: str, name: str, result: object
) -> None:
    on_result(_Property(holder, attribute, name), result)
