"""The settings of Python and of libraries that change a result, and that a forked worker would inherit."""

import contextlib
import functools
import importlib
import pickle
import sys
import warnings
from collections.abc import Callable, Iterator
from typing import Any

import cloudpickle

# If a library's differ from these, they are sent, which does no harm.
_DEFAULT_DECIMAL_CONTEXT = (
    "Context(prec=28, rounding=ROUND_HALF_EVEN, Emin=-999999, Emax=999999, capitals=1, clamp=0, flags=[], "
    "traps=[InvalidOperation, DivisionByZero, Overflow])"
)
DEFAULT_ERROR_MODES = {"divide": "warn", "over": "warn", "under": "ignore", "invalid": "warn"}
_DEFAULT_PRINTING = {"precision": 8, "threshold": 1000, "suppress": False, "legacy": False, "linewidth": 75}


def of_this_process() -> list[Callable[[], object]]:
    """Calls that make them in another. A new process has the defaults already."""
    found = ((name, values) for name in _SETTINGS if (values := _read(name)) is not None)
    return [functools.partial(_make, name, values) for name, values in found if not values[1]]


def seed_of_this_process() -> list[Callable[[], object]]:
    """A fork reseeds `random` but not NumPy, so one worker goes on from the program's `numpy.random.seed`."""
    numpy = sys.modules.get("numpy.random")
    if numpy is None or numpy.get_bit_generator().seed_seq is not None:  # Seeding discards that.
        return []
    return [functools.partial(_call, "numpy.random", "set_state", numpy.get_state(legacy=False))]


def options() -> dict[str, tuple[object, bool]]:
    """Those of the libraries that are imported. `_import_context` has the decimal context."""
    names = _SETTINGS.keys() - {"decimal", "warnings"}
    return {name: values for name in sorted(names) if (values := _read(name)) is not None}


@contextlib.contextmanager
def options_kept(of_new_libraries: dict[str, tuple[object, bool]]) -> Iterator[None]:
    """Undoes what is set meanwhile. New warning filters go behind the old ones, if any of those raises."""
    before, filters = of_new_libraries | options(), list(warnings.filters)
    try:
        yield
    finally:
        for name, (now, _) in options().items():
            if name in before and now != before[name][0]:
                _make(name, before[name])
        if warnings.filters != filters and any(it[0] == "error" for it in filters):
            filters += [it for it in warnings.filters if it not in filters]
            warnings.resetwarnings()
            warnings.filters += filters  # type: ignore[operator]


def _call(module: str, function: str, *args: object) -> None:
    getattr(importlib.import_module(module), function)(*args)


def _read(name: str) -> tuple[object, bool] | None:
    with contextlib.suppress(Exception):  # It is not imported, or is a version that keeps them elsewhere.
        return _SETTINGS[name][0](sys.modules[name])
    return None


def _make(name: str, values: tuple[object, bool]) -> None:
    """A library is not imported only to be given its defaults."""
    settings, are_defaults = values
    if not are_defaults or name in sys.modules:
        _SETTINGS[name][1](importlib.import_module(name), settings)


def _read_sys(_: Any) -> tuple[object, bool]:
    limits = sys.getrecursionlimit(), sys.get_int_max_str_digits()
    return limits, limits == (1000, sys.int_info.default_max_str_digits)


def _write_sys(_: Any, limits: tuple[int, int]) -> None:
    sys.setrecursionlimit(limits[0])
    sys.set_int_max_str_digits(limits[1])


def _read_umask(_: Any) -> tuple[object, bool]:
    """`os.umask` cannot read it without setting it, which another thread might notice."""
    with open("/proc/self/status") as status:
        [mask] = (int(line.split()[1], 8) for line in status if line.startswith("Umask:"))
    return mask, mask == 0o022


def _read_decimal(decimal: Any) -> tuple[object, bool]:
    context = decimal.getcontext().copy()
    context.clear_flags()
    return context, repr(context) == _DEFAULT_DECIMAL_CONTEXT


def _read_locale(locale: Any) -> tuple[object, bool]:
    categories = locale.LC_COLLATE, locale.LC_MONETARY, locale.LC_NUMERIC, locale.LC_TIME
    names = {category: locale.setlocale(category) for category in categories}
    return names, set(names.values()) == {"C"}


def _write_locale(locale: Any, names: dict[int, str]) -> None:
    for category, name in names.items():
        locale.setlocale(category, name)


def _read_numpy(numpy: Any) -> tuple[object, bool]:
    modes = {error: mode for error, mode in numpy.geterr().items() if mode not in ("call", "log")}
    printing = {name: it for name, it in numpy.get_printoptions().items() if name in _DEFAULT_PRINTING}
    are_defaults = modes == DEFAULT_ERROR_MODES and printing == _DEFAULT_PRINTING
    return (modes, printing), are_defaults


def _write_numpy(numpy: Any, settings: tuple[dict[str, str], dict[str, object]]) -> None:
    numpy.seterr(**settings[0])
    numpy.set_printoptions(**settings[1])


def _read_pandas(pandas: Any) -> tuple[object, bool]:
    changed = {name: value for name, value, default in _options_of(pandas) if value != default}
    return changed, not changed


def _write_pandas(pandas: Any, changed: dict[str, object]) -> None:
    with warnings.catch_warnings(action="ignore"):  # The program has been told of deprecated ones.
        for name, value, default in _options_of(pandas):
            if value != changed.get(name, default):
                pandas.set_option(name, changed.get(name, default))


def _options_of(pandas: Any) -> list[tuple[str, object, object]]:
    """Name, value and default. It leaves out those that depend on the terminal, or on what is installed."""
    config = pandas._config.config
    return [
        (name, functools.reduce(dict.__getitem__, name.split("."), config._global_config), option.defval)
        for name, option in config._registered_options.items()
        if not name.startswith(("compute.", "plotting.", "display.encoding", "display.max_columns"))
    ]


def _read_scipy(special: Any) -> tuple[object, bool]:
    modes = special.geterr()
    return modes, all(mode == "ignore" for error, mode in modes.items() if error != "memory")


def _read_sklearn(sklearn: Any) -> tuple[object, bool]:
    return sklearn.get_config(), sklearn.get_config() == sklearn._config._global_config


class _WhileImporting:
    """Stands for a filter's pattern. A forked worker has its libraries already, so they warn of nothing."""

    def match(self, module: str) -> bool:
        frame: Any = sys._getframe()
        while frame is not None and not frame.f_code.co_filename.startswith("<frozen importlib."):
            frame = frame.f_back
        return frame is not None


def _read_filters(_: Any) -> tuple[object, bool]:
    """Only those up to the last that raises. Each is pickled by itself, as a node may lack its library."""
    filters = [it for it in warnings.filters if not isinstance(it[3], _WhileImporting)]
    while filters and filters[-1][0] != "error":
        filters.pop()
    return [cloudpickle.dumps(it) for it in filters], not filters


_inherited_filters: list[Any] = []


def _write_filters(_: Any, pickles: list[bytes]) -> None:
    own = [it for it in warnings.filters if it not in _inherited_filters]
    _inherited_filters[:] = [("ignore", None, Warning, _WhileImporting(), 0)] if pickles else []
    for pickled in pickles:
        with contextlib.suppress(ImportError):
            _inherited_filters.append(pickle.loads(pickled))
    own += [it for it in warnings.filters if it not in own and it not in _inherited_filters]
    warnings.resetwarnings()
    warnings.filters += [*_inherited_filters, *own]  # type: ignore[operator]


_SETTINGS: dict[str, tuple[Callable[[Any], tuple[object, bool]], Callable[[Any, Any], object]]] = {
    "sys": (_read_sys, _write_sys),
    "decimal": (_read_decimal, lambda it, context: it.setcontext(context)),
    "os": (_read_umask, lambda it, mask: it.umask(mask)),
    "locale": (_read_locale, _write_locale),
    "numpy": (_read_numpy, _write_numpy),
    "pandas": (_read_pandas, _write_pandas),
    "scipy.special": (_read_scipy, lambda it, modes: it.seterr(**modes)),
    "sklearn": (_read_sklearn, lambda it, config: it.set_config(**config)),
    "warnings": (_read_filters, _write_filters),
}
"""By module: what reads its settings and says whether they are its defaults, and what makes them."""
