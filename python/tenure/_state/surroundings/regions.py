"""The parts of a worker whose changes are undone: the modules, a function's script, a per-worker object.

Each region has a ledger of its variables, and lets its own caches and memos last. Those go when it goes.
"""

import functools
import weakref
from collections.abc import Callable, Container
from types import SimpleNamespace
from typing import Any, NamedTuple

from tenure._inspection import declarations, digests
from tenure._inspection.digests.built_in_types import MemoTable
from tenure._inspection.digests.ledger import Change, Ledger
from tenure._inspection.digests.properties import Observer
from tenure._inspection.memos import Memo
from tenure._inspection.modules import ABSENT
from tenure._native import Signs
from tenure._state.surroundings import cached_entries, fills, lasting_memos
from tenure._state.surroundings.cached_entries import Entries, Hooks, Store


class Listener(NamedTuple):
    """As `cached_entries.Hooks`, but each is first given the region."""

    on_result: Callable[["Region", Store, object], bool]
    on_change: Callable[["Region", Store], object]


class Region:
    def __init__(self, ledger: Ledger | None, listener: Listener) -> None:
        self.ledger = ledger
        self.entries: Entries | None = None
        """`None` if it has no caches."""
        self.singletons: list[Memo] = []
        """The memos that are no dicts, and may last."""
        self.history: dict[str, int] = {}
        """For each name, the trace of the last change that a task has left there."""
        self.check_count, self._signs = 0, Signs()
        self._signs.spend()
        self._tables: dict[str, lasting_memos.Table] = {}
        self._hooks = Hooks(*(functools.partial(_pass_on, it, weakref.ref(self)) for it in listener))

    def observe_caches(self) -> None:
        """It follows each reading of new variables. What the caches have by then is taken as it is."""
        assert self.ledger is not None
        if caches := [*self.ledger.caches()]:
            self._entries().observe(caches, self.ledger.scope, self._hooks)
            on_result = functools.partial(cached_entries.note_property, self._hooks.on_result)
            self.ledger.observe_properties(Observer(fills.of_property, on_result))

    def observe_memos(self, mentioned: Container[str]) -> bool:
        """Returns false if one that has lasted must no longer, since more code now mentions it."""
        assert self.ledger is not None
        self._signs.spend()
        found, had_tables = lasting_memos.find(self.ledger, mentioned), len(self._tables)
        lasting = [memo for memo, may_last in found.values() if may_last]
        before = {*self._tables, *(it.name for it in self.singletons if not it.is_empty())}
        self.singletons = [it for it in lasting if it.shape.kind != "keyed"]
        for memo in lasting:
            if memo.shape.kind == "keyed" and not issubclass(type(memo.read()), MemoTable):
                self._tables[memo.name], had_tables = lasting_memos.Table(memo, self._hooks), -1
        if len(self._tables) != had_tables:
            self.ledger.accept()
        if self.singletons or self._tables:
            self._entries().take(*self._tables.values())
        return all(found[it][1] for it in before & found.keys())

    def note_signs(self, signs: Signs) -> None:
        """While those hold, nothing has changed, and no cache has been filled."""
        if not self._signs.hold():  # Otherwise other functions' tasks may be using them.
            self._signs.spend()
            self._signs = Signs()
            for part in (it for it in (self.ledger, self.entries) if it is not None):
                part.note_signs(self._signs)
        signs.include(self._signs)

    def __del__(self) -> None:
        """Whoever has its signs must not keep its objects alive."""
        if hasattr(self, "_signs"):  # A cancellation may have cut `__init__` short.
            self._signs.spend()

    def release(self) -> None:
        self.ledger = None
        self._signs.spend()

    def lasting_names(self) -> set[str]:
        """The last parts of the names of its memos."""
        return {it.rpartition(".")[2] for it in (*self._tables, *(each.name for each in self.singletons))}

    def _entries(self) -> Entries:
        assert self.ledger is not None
        if self.entries is None:
            self._signs.spend()
            self.entries = Entries(self.ledger.scope)
        return self.entries

    def is_brought(self, change: Change) -> bool:
        return False

    def is_sent_anew(self, change: Change) -> bool:
        return False


def _pass_on(hook: Callable[..., object], region: weakref.ref[Region], store: Store, *result: object) -> bool:
    if (alive := region()) is None and not result:
        store.inputs.reset()
    return alive is not None and bool(hook(alive, store, *result))


class Script(Region):
    """One loaded function's copy of the script's globals and classes."""

    def __init__(
        self, namespace: dict[str, Any], names: set[str], definitions: list[Any], listener: Listener
    ) -> None:
        """`names` are the globals that it mentions, and `definitions` are its functions and classes."""
        super().__init__(None, listener)
        self._namespace, self._names, self.definitions = namespace, names, definitions
        self._version = -1
        self.is_spoilt = False
        """Whether a change could not be undone, so that the function must be loaded again."""

    def is_as_it_was(self) -> bool:
        is_current = self._version == declarations.version
        return is_current and self.ledger is not None and not self.ledger.have_parts_changed()

    def start(self, scope: digests.Scope, modules: Ledger | None) -> bool:
        """What a task's arguments have brought is no change of its own. Returns whether the ledger is new."""
        self._signs.spend()
        has_inner_locals = any(it.startswith("__main__.") and it.count(".") > 1 for it in scope.local)
        if is_new := self.ledger is None or self._version != declarations.version or has_inner_locals:
            self._version, self.ledger = declarations.version, self._new_ledger(scope, modules)
        assert self.ledger is not None
        self.ledger.open({"__main__": self._namespace})
        self.observe_caches()
        return is_new

    def _new_ledger(self, scope: digests.Scope, modules: Ledger | None) -> Ledger:
        named = {getattr(it, "__qualname__", ""): it for it in self.definitions} | self._namespace
        ledger = Ledger(scope._replace(script=SimpleNamespace(**named)), modules)
        for definition in self.definitions:
            name = getattr(definition, "__qualname__", type(definition).__qualname__)
            if not scope.is_local(dotted := f"__main__.{name.partition('.<')[0].strip('<>')}"):
                ledger.add(dotted, [definition])
        return ledger

    def let_go(self) -> None:
        """It follows the dropping of what a task's arguments have brought, whose handles must be freed."""
        if self.ledger is not None and self.ledger.holds_results() and self.ledger.have_parts_changed():
            self.ledger.accept()

    def is_brought(self, change: Change) -> bool:
        """Whether a value that the task has read has added that global."""
        name = change.name.removeprefix("__main__.")
        is_new = change.old is ABSENT and self._namespace.get(name, ABSENT) is change.new  # Not a new item.
        return is_new and name not in self._names

    def is_sent_anew(self, change: Change) -> bool:
        """Whether only values bring that global, so that each task has a new copy of it."""
        name = change.name.removeprefix("__main__.")
        return bool(self.definitions) and name in self._namespace and name not in self._names

    def has_brought_globals(self) -> bool:
        return any(it[:2] != "__" for it in self._namespace.keys() - self._names)

    def borrowed_tables(self) -> set[str]:
        """The names of the modules' memos that it has among its globals."""
        return {
            it.name.rpartition(".")[2]
            for it in self._namespace.copy().values()
            if issubclass(type(it), MemoTable) and not it.name.startswith("__main__.")
        }
