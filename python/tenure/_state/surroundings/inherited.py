"""The further settings that a forked process would inherit. An Executor's or a graph's workers get them.

A task gets only the warning filters that raise.
"""

import contextlib
import importlib
import pickle
import sys
import warnings
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from tenure._state.surroundings.variables import stack
from tenure._values.streams import has_been_seeded

Settings = dict[str, object]
"""By module. Those that are the defaults are left out."""


def read(names: Iterable[str] = ()) -> Settings:
    """Of these modules, or else of all."""
    return {name: value for name, (value, is_default) in _read_all(names).items() if not is_default}


def _read_all(names: Iterable[str] = ()) -> dict[str, tuple[object, bool]]:
    found = {}
    for name in names or _SETTINGS:
        with contextlib.suppress(Exception):  # It is not imported, or is a version that keeps them elsewhere.
            found[name] = _SETTINGS[name][0](sys.modules[name])
    return found


def write(settings: Settings) -> None:
    for name, value in settings.items():
        _SETTINGS[name][1](importlib.import_module(name), value)


@contextlib.contextmanager
def kept() -> Iterator[None]:
    """Undoes what is set meanwhile. New warning filters go behind the old ones, if any of those raises."""
    before, filters = _read_all(), list(warnings.filters)
    try:
        yield
    finally:
        after = _read_all()
        write({name: it[0] for name, it in before.items() if name != "warnings" and after.get(name) != it})
        if warnings.filters != filters and any(it[0] == "error" for it in filters):
            _set_filters(filters + [it for it in warnings.filters if it not in filters])


def numpys_seed() -> object:
    """A fork reseeds `random` but not NumPy, so one worker goes on from the program's `numpy.random.seed`."""
    generator = sys.modules.get("numpy.random")
    if generator is None or not has_been_seeded(generator.get_bit_generator()):
        return None
    return pickle.dumps(generator.get_state(legacy=False))


def _read_sys(_: Any) -> tuple[object, bool]:
    limits = sys.getrecursionlimit(), sys.get_int_max_str_digits()
    return limits, limits == (1000, sys.int_info.default_max_str_digits)


def _write_sys(_: Any, limits: tuple[int, int]) -> None:
    sys.setrecursionlimit(limits[0])
    sys.set_int_max_str_digits(limits[1])


def umask() -> Any:
    """`None` where there is no `/proc`."""
    return _read_all(["os"]).get("os", (None,))[0]


def _read_umask(_: Any) -> tuple[object, bool]:
    """`os.umask` cannot read it without setting it, which another thread might notice."""
    with open("/proc/self/status") as status:
        [mask] = (int(line.split()[1], 8) for line in status if line.startswith("Umask:"))
    return mask, mask == 0o022


def _read_locale(locale: Any) -> tuple[object, bool]:
    categories = locale.LC_COLLATE, locale.LC_MONETARY, locale.LC_NUMERIC, locale.LC_TIME
    names = {category: locale.setlocale(category) for category in categories}
    return names, set(names.values()) == {"C"}


def _write_locale(locale: Any, names: dict[int, str]) -> None:
    for category, name in names.items():
        locale.setlocale(category, name)


def _read_scipy(special: Any) -> tuple[object, bool]:
    modes = special.geterr()
    return modes, all(mode == "ignore" for error, mode in modes.items() if error != "memory")


class _WhileImporting:
    """Stands for a filter's pattern. A forked worker has its libraries already, so they warn of nothing."""

    def match(self, module: str) -> bool:
        return any(it.f_code.co_filename.startswith("<frozen importlib.") for it in stack())


class _Named(type):
    """Stands for a filter's category, so that a worker need not import that, and may lack its library."""

    def __subclasscheck__(cls, category: type) -> bool:
        return any(_name_of(it) == _name_of(cls) for it in category.__mro__)


def _name_of(category: Any) -> tuple[str, str]:
    return category.__module__, category.__name__


_inherited_filters: list[Any] = []
_of_imports = set[Any]()
"""The filters that imports have added."""


@contextlib.contextmanager
def noting_an_import() -> Iterator[None]:
    before = list(warnings.filters)
    yield
    if warnings.filters != before:
        _of_imports.update(it for it in warnings.filters if it not in before)


def filters_apart_from_imports() -> list[Any]:
    return _up_to_the_last_error(it for it in warnings.filters if it not in _of_imports)


def put_back_filters(filters: list[Any]) -> None:
    """Those that imports have added since then stay, as the imports will not run again."""
    _set_filters([it for it in warnings.filters if it in _of_imports and it not in filters] + filters)


def _up_to_the_last_error(all_filters: Iterable[Any]) -> list[Any]:
    filters = [it for it in all_filters if not isinstance(it[3], _WhileImporting)]
    while filters and filters[-1][0] != "error":
        filters.pop()
    return filters


def _read_filters(_: Any) -> tuple[object, bool]:
    filters = _up_to_the_last_error(warnings.filters)
    return [(*it[:2], _name_of(it[2]), *it[3:]) for it in filters], not filters


def _write_filters(_: Any, filters: list[Any]) -> None:
    own = [it for it in warnings.filters if it not in _inherited_filters]
    _inherited_filters[:] = [("ignore", None, Warning, _WhileImporting(), 0)] if filters else []
    for action, message, (module, name), *place in filters:
        _inherited_filters.append((action, message, _Named(name, (Warning,), {"__module__": module}), *place))
    _set_filters([*_inherited_filters, *own])


def _set_filters(filters: list[Any]) -> None:
    warnings.resetwarnings()  # This also makes Python forget which warnings it has shown.
    warnings.filters += filters  # type: ignore[operator]


_SETTINGS: dict[str, tuple[Callable[[Any], tuple[object, bool]], Callable[[Any, Any], object]]] = {
    "sys": (_read_sys, _write_sys),
    "os": (_read_umask, lambda it, mask: it.umask(mask)),
    "locale": (_read_locale, _write_locale),
    "scipy.special": (_read_scipy, lambda it, modes: it.seterr(**modes)),
    "warnings": (_read_filters, _write_filters),
}
"""By module: what reads its settings and says whether they are its defaults, and what makes them."""
