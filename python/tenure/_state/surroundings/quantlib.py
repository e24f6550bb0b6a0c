"""QuantLib's global state. Its `Settings` travel, and its fixings, holidays and exchange rates are compared.

Reading those is far too slow for every call. Python can change them only through a few functions of
QuantLib's extension module, so those are wrapped, and the tables are read again only after one has run.
"""

import contextlib
import datetime
import functools
import gc
import sys
from collections.abc import Callable, Iterable, Iterator
from types import FrameType
from typing import Any

from tenure._inspection import declarations, modules, reach
from tenure._inspection.digests.libraries import calendars_of_markets, edited_calendars
from tenure._native import checksum

Tables = dict[str, dict[str, str]]
"""For each kind of table, a checksum by index, calendar or pair of currencies. Empty ones are left out."""

Reversals = dict[object, Callable[[], object]]
"""They are to be called from the last to the first."""

DAY_ZERO = datetime.date(1899, 12, 30)
"""The serial numbers of its dates count from this one."""

_FLAGS = {
    "includeReferenceDateEvents": False,
    "includeTodaysCashFlows": None,
    "enforcesTodaysHistoricFixings": False,
}
_WRITERS = (
    "Calendar_addHoliday",
    "Calendar_removeHoliday",
    "Calendar_resetAddedAndRemovedHolidays",
    "ExchangeRateManager_add",
    "ExchangeRateManager_clear",
    "Index_addFixing",
    "Index_addFixings",
    "Index_clearFixings",
    "IndexManager_clearHistories",
    "IndexManager_clearHistory",
    "IndexManager_setHistory",
)
_ENDS_OF_WATCHING = "enable", "setprofile", "start_joinable_thread", "start_new_thread"

library: Any = None
version = 0
before_writing: list[Callable[[], None]] = []
"""They are called before the runtime changes the settings, which live objects observe."""
_deferred: dict[str, Any] | None = None
_deferring_count = 0
_write_count = 0
_exchange_rates: dict[str, list[object]] = {}
_closed_at_first: dict[int, set[str]] = {}
"""Before version 1.43, which lists changes to holidays: the markets that were closed on each edited date."""
_reversals: Reversals | None = None
_read: tuple[int, Tables] = -1, {}


def read_settings(ql: Any) -> dict[str, Any]:
    """The date is sent even if nobody has set it, since a node's clock may already show another day."""
    return _get(ql) if _deferred is None else _deferred.copy()


def _get(ql: Any) -> dict[str, Any]:
    settings = ql.Settings.instance()
    found = {
        name: it for name, default in _FLAGS.items() if (it := getattr(settings, name, default)) != default
    }
    if not ql.IborCoupon.usingAtParCoupons():
        found["usingAtParCoupons"] = False
    return found | {"evaluationDate": settings.evaluationDate.serialNumber()}


def write_settings(ql: Any, options: dict[str, Any]) -> None:
    global _deferred
    _deferred = None
    _stop_waiting()
    _deferred = None if options == _get(ql) else options
    if _deferred is not None and _deferring_count and sys.getprofile() is None:
        sys.setprofile(_write_before_use)
    else:
        _write_deferred()


@contextlib.contextmanager
def deferring_settings(module: str) -> Iterator[None]:
    """Surrounds an import that a running task makes.

    The settings are written only once the import uses QuantLib, since a new date resets every curve.
    """
    global _deferring_count
    _deferring_count, writes_before = _deferring_count + 1, _write_count
    try:
        yield
    finally:
        _deferring_count -= 1
        if not _deferring_count:
            _write_deferred()
            if _write_count != writes_before and _has_observers_outside_modules():
                worker.disturbing_imports.append(module)


def _has_observers_outside_modules() -> bool:
    """The curves of a module saw the same dates in the caller, but those of a task would not in a fork."""
    gc.collect()
    variables = (value for it in modules.job_modules().values() for _, value in modules.variables_of(it))
    of_modules = reach.with_closures(variables)
    handles = (it for it in vars(library).values() if type(it) is type and hasattr(it, "asObservable"))
    observers = {library.Observable, *handles}
    quotes = library.Quote, library.QuoteHandle  # They do not depend on the date.
    kinds = {id(type(it)): type(it) for it in gc.get_objects() if id(it) not in of_modules}
    return any(
        type(kind) is type and not observers.isdisjoint(kind.__mro__) and not issubclass(kind, quotes)
        for kind in kinds.values()
    )


def _write_before_use(frame: FrameType, event: str, function: Any) -> None:
    """It would not be told of a use on a new thread, or under another profiler."""
    if event == "c_call":
        is_due = "QuantLib" in str(function.__module__) or function.__name__ in _ENDS_OF_WATCHING
    else:
        is_due = event == "call" and str(frame.f_globals.get("__name__")).startswith("QuantLib")
    if is_due:
        _write_deferred()


def _stop_waiting() -> None:
    if sys.getprofile() is _write_before_use:
        sys.setprofile(None)


def _write_deferred() -> None:
    global _deferred, _write_count
    options, _deferred = _deferred, None
    _stop_waiting()
    if options is not None:
        _write_count += 1
        for listener in before_writing:
            listener()
        _set(library, options)


def _set(ql: Any, options: dict[str, Any]) -> None:
    settings = ql.Settings.instance()
    for name, default in _FLAGS.items():
        if getattr(settings, name, default) != (
            value := options.get(name, default)
        ):  # Old versions hide two.
            setattr(settings, name, value)
    coupons = ql.IborCoupon
    coupons.createAtParCoupons() if options.get("usingAtParCoupons", True) else coupons.createIndexedCoupons()
    settings.evaluationDate = ql.Date(options["evaluationDate"]) if "evaluationDate" in options else ql.Date()


def watch(ql: Any) -> None:
    global library, version
    library, version, native = ql, version + 1, vars(ql._QuantLib)
    for name in native.keys() & _WRITERS:
        native[name] = _counting(native[name])


def _counting(write: Callable[..., object]) -> Callable[..., object]:
    @functools.wraps(write)
    def write_and_count(*args: object, **kwargs: object) -> object:
        global version
        if _reversals is not None:
            _note_reversal(_reversals, write.__name__, *args)
        if write.__name__.endswith("Holiday") and not hasattr(library.Calendar, "addedHolidays"):
            _note_holiday(*args, *kwargs.values())
        try:
            result = write(*args, **kwargs)
            if write.__name__.startswith("ExchangeRateManager"):
                _note_exchange_rate(*args[1:], *kwargs.values())
            return result
        finally:
            version += 1

    return write_and_count


def _note_exchange_rate(rate: Any = None, *dates: Any) -> None:
    """Its manager cannot list them. With no rate, it has been cleared."""
    if rate is None:
        _exchange_rates.clear()
    else:
        pair = f"{rate.source().code()}/{rate.target().code()}"
        _exchange_rates.setdefault(pair, []).append((rate.rate(), *(it.serialNumber() for it in dates)))


def _note_holiday(calendar: Any, date: Any = None, *_: object) -> None:
    """It comes before the write, which raises its own error if it is given no date."""
    if isinstance(date, library.Date):
        edited_calendars.add(calendar.name())
        if (day := date.serialNumber()) not in _closed_at_first:
            _closed_at_first[day] = _closed_on(day)


def _closed_on(day: int) -> set[str]:
    closed, date = set[str](), library.Date(day)
    for name, calendar in calendars_of_markets():
        with contextlib.suppress(RuntimeError):  # Some calendars cover only a few years.
            closed.update([name] if calendar.isHoliday(date) else [])
    return closed


def tables() -> Tables | None:
    """`None` if this process has not imported QuantLib."""
    global _read
    if library is None:
        return None
    if _read[0] != (now := version):
        entries = {"fixings": _fixings(), "holidays": _holidays(), "exchange_rates": _exchange_rates.items()}
        _read = now, {kind: _checksums(it) for kind, it in entries.items()}
    return _read[1]


def _checksums(entries: Iterable[tuple[str, list[object]]]) -> dict[str, str]:
    return {name: checksum(repr(it).encode()) for name, it in entries if it}


def _fixings() -> Iterator[tuple[str, list[object]]]:
    """A history belongs to an index's name, and an equity index can be given any name."""
    manager = library.IndexManager.instance()
    for name in manager.histories():
        if hasattr(manager, "getHistory"):
            series = manager.getHistory(name)
        else:
            series = library.EquityIndex(name, library.NullCalendar(), library.Currency()).timeSeries()
        dates = (it.serialNumber() for it in series.dates())
        yield name.upper(), list(zip(dates, series.values(), strict=True))


def _holidays() -> Iterator[tuple[str, list[object]]]:
    edited = [(day, first, _closed_on(day)) for day, first in sorted(_closed_at_first.items())]
    for name, calendar in calendars_of_markets():
        if hasattr(calendar, "addedHolidays"):
            added = [it.serialNumber() for it in calendar.addedHolidays()]
            removed = [it.serialNumber() for it in calendar.removedHolidays()]
        else:
            added = [day for day, first, now in edited if name in now and name not in first]
            removed = [day for day, first, now in edited if name in first and name not in now]
        yield name, [*added, *(-it for it in removed)]


def _differences(callers: Tables, *, may_have_more: bool) -> Iterator[tuple[str, str]]:
    """`may_have_more` is for a worker that has imported a module which its caller has not."""
    for kind, own in (tables() or {}).items():
        theirs, dotted = callers[kind], f"QuantLib.{kind}"
        names = sorted(
            it for it in {*theirs, *(() if may_have_more else own)} if own.get(it) != theirs.get(it)
        )
        if names and not declarations.is_local(dotted):
            explanation = (
                f"QuantLib's {kind} differ between the caller and the worker, for {', '.join(names)}. Add "
                "them in a function, and call that with tenure.setup(function, ...). If tasks add their own, "
                f'or need none, add tenure.local("{dotted}").'
            )
            yield dotted, explanation


class Worker:
    """Compares the tables with the caller's."""

    def __init__(self) -> None:
        self._compared: int | None = None
        """The version of the tables that were last compared."""
        self._is_due = True
        self.disturbing_imports: list[str] = []
        """Those for which the settings have moved under the running task's curves."""

    def findings(self, callers: Tables | None, *, may_have_more: bool) -> Iterator[tuple[str, str]]:
        """It looks after imports, until a task writes to the tables. What tasks add is their own."""
        while self.disturbing_imports:
            module = self.disturbing_imports.pop()
            explanation = (
                f"This task holds QuantLib objects, and then imports {module}, which uses QuantLib. "
                "The caller imported it under other settings, such as the evaluation date, and to repeat "
                f"those resets the task's curves. Import {module} before making them, or at the top of the "
                "file."
            )
            yield module, explanation
        if library is not None and callers is not None and self._is_due:
            is_first, self._is_due = self._compared is None, False
            self._compared = -1 if may_have_more else version
            if is_first or not may_have_more:
                yield from _differences(callers, may_have_more=may_have_more)

    def note_repeated_import(self) -> None:
        self._is_due |= self._compared == version


@contextlib.contextmanager
def noting_writes() -> Iterator[Reversals]:
    """What would take back the block's writes to fixings and holidays ends up in the dict."""
    global _reversals
    _reversals = {}
    try:
        yield _reversals
    finally:
        _reversals = None


def _note_reversal(reversals: Reversals, write: str, holder: Any, *arguments: Any) -> None:
    if write.startswith("Index_") and (key := holder.name()) not in reversals:
        if not declarations.is_local("QuantLib.fixings"):
            series = holder.timeSeries()  # It points into the table, so it must not be kept.
            reversals[key] = functools.partial(_set_fixings, holder, series.dates(), series.values())
    elif write.endswith("Holiday") and arguments and not declarations.is_local("QuantLib.holidays"):
        restore = holder.addHoliday if holder.isHoliday(*arguments) else holder.removeHoliday
        reversals[len(reversals)] = functools.partial(restore, *arguments)


def _set_fixings(index: Any, dates: tuple[Any, ...], values: tuple[float, ...]) -> None:
    index.clearFixings()
    index.addFixings(dates, values)


def shared_tables() -> Tables:
    """Those that are not declared local."""
    return {
        kind: it
        for kind, it in (tables() or {}).items()
        if it and not declarations.is_local(f"QuantLib.{kind}")
    }


worker = Worker()
