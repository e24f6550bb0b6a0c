"""The options of `decimal`, NumPy, pandas, scikit-learn and QuantLib, which every call carries.

Each library's are a dict of those that differ from its defaults. A worker sets them once it has imported the
library, since most tasks may never need that.
"""

import contextlib
import contextvars
import datetime
import functools
import importlib
import operator
import pickle
import sys
import warnings
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple, NoReturn

import cloudpickle

from tenure._native import Parts, Signs
from tenure._state.surroundings import quantlib

Options = dict[str, Any]


class _Library(NamedTuple):
    state: Callable[[Any], object]
    """It differs whenever the options do, and is cheap enough for every call. It may be the live tables."""
    read: Callable[[Any], Options]
    write: Callable[[Any, Options], object]
    note_signs: Callable[[Any, Signs], bool] = lambda *_: False
    """Returns whether those stand for `state`, so that no call need ask for that."""


def _unlike(defaults: Options, values: Options) -> Options:
    return {name: it for name, it in values.items() if it != defaults.get(name, it)}


# decimal

_DECIMAL = {"prec": 28, "rounding": "ROUND_HALF_EVEN", "Emin": -999999, "Emax": 999999}
_DECIMAL |= {"capitals": 1, "clamp": 0}
_TRAPS = {"traps": ["DivisionByZero", "InvalidOperation", "Overflow"]}
_fields_of = operator.attrgetter(*_DECIMAL)


def _context_of(decimal: Any) -> Any:
    """A thread's first `getcontext` copies `DefaultContext` for good. The program may yet change that."""
    return contextvars.copy_context().run(decimal.getcontext)


def _state_of_decimal(decimal: Any) -> object:
    context = _context_of(decimal)
    return _fields_of(context), context.traps.copy()


def _signs_of_decimal(decimal: Any, signs: Signs) -> bool:
    (scratch := contextvars.Context()).run(decimal.getcontext)
    if len(scratch) != 1 or type(decimal.DefaultContext).__dictoffset__:  # It is not the native module.
        return False
    [variable] = scratch
    context = signs.add_context_variable(variable)
    (parts := Parts(())).add_fields(0, decimal.DefaultContext if context is None else context)
    signs.add_parts(parts)
    return True


def _read_decimal(decimal: Any) -> Options:
    context = _context_of(decimal)
    traps = sorted(kind.__name__ for kind, is_set in context.traps.items() if is_set)
    return _unlike(_DECIMAL | _TRAPS, dict(zip(_DECIMAL, _fields_of(context), strict=True), traps=traps))


def _write_decimal(decimal: Any, options: Options) -> None:
    """In place, since a module may keep the context."""
    context = decimal.getcontext()
    for name, default in _DECIMAL.items():
        setattr(context, name, options.get(name, default))
    for kind in list(context.traps):
        context.traps[kind] = kind.__name__ in (_TRAPS | options)["traps"]


# NumPy

_ERROR_MODES = {"divide": "warn", "over": "warn", "under": "ignore", "invalid": "warn"}
_PRINTING: Options = {"precision": 8, "threshold": 1000, "suppress": False, "legacy": False, "linewidth": 75}
_PRINTING |= {"edgeitems": 3, "floatmode": "maxprec", "infstr": "inf", "nanstr": "nan", "sign": "-"}
_PRINTING |= {"formatter": None}


def _state_of_numpy(numpy: Any) -> object:
    """Recent versions replace two objects at each change. To compare those is far faster than to ask."""
    try:
        return [it.get() for it in _variables_of_numpy()]
    except (AttributeError, LookupError):
        return _read_numpy(numpy)


def _variables_of_numpy() -> tuple[contextvars.ContextVar[object], ...]:
    return sys.modules["numpy._core.umath"]._extobj_contextvar, sys.modules[
        "numpy._core.printoptions"
    ].format_options


def _signs_of_numpy(numpy: Any, signs: Signs) -> bool:
    with contextlib.suppress(AttributeError, LookupError, TypeError):
        for variable in _variables_of_numpy():
            variable.get()  # Without a value, `_state_of_numpy` reads more than this.
            if type(value := signs.add_context_variable(variable)) is dict:
                signs.add_parts(Parts((value,)))
        return True
    return False


def _read_numpy(numpy: Any) -> Options:
    modes = {error: mode for error, mode in numpy.geterr().items() if mode not in ("call", "log")}
    printing = numpy.get_printoptions()
    formatter = _pickle_of(printing["formatter"]) if printing["formatter"] else None
    return _unlike(_ERROR_MODES | _PRINTING, modes | printing | {"formatter": formatter})


def _write_numpy(numpy: Any, options: Options) -> None:
    own = _read_numpy(numpy)
    changed = {name: options.get(name, it) for name, it in (_ERROR_MODES | _PRINTING).items()}
    changed = {name: it for name, it in changed.items() if name in own or name in options}
    numpy.seterr(**{name: it for name, it in changed.items() if name in _ERROR_MODES})
    printing = {name: it for name, it in changed.items() if name in _PRINTING}
    formatter = options.get("formatter") and _load(options["formatter"])
    if callable(formatter):  # It could not be sent.
        formatter = _note_loaded({"all": formatter}, options["formatter"])
    numpy.set_printoptions(**printing | {"formatter": formatter})


# pandas

_PLAIN = (bool, int, float, str, type(None))
_OF_ONE_PROCESS = ("compute.", "plotting.", "display.encoding")
"""These depend on the terminal, or on what is installed."""
_loaded_functions: dict[int, tuple[object, bytes]] = {}


def _state_of_pandas(pandas: Any) -> object:
    table = pandas._config.config._global_config
    formatter = table["display"]["float_format"]
    return table, formatter and _pickle_of(formatter)  # That shows a change to one of its globals.


def _signs_of_pandas(pandas: Any, signs: Signs) -> bool:
    tables = signs.add_variables(vars(pandas._config.config), "_global_config")
    for table in tables:
        tables += (it for it in list(table.values()) if type(it) is dict)
    signs.add_parts(Parts(tuple(tables)))
    return not tables[0]["display"]["float_format"]


def _options_of_pandas(pandas: Any) -> list[tuple[str, object, object]]:
    """Each option's name, value and default."""
    config = pandas._config.config
    return [
        (name, functools.reduce(dict.__getitem__, name.split("."), config._global_config), option.defval)
        for name, option in config._registered_options.items()
        if not name.startswith(_OF_ONE_PROCESS)
    ]


def _read_pandas(pandas: Any) -> Options:
    changed = ((name, it) for name, it, default in _options_of_pandas(pandas) if it != default)
    return {name: it if type(it) in _PLAIN else _pickle_of(it) for name, it in changed}


def _pickle_of(value: object) -> bytes:
    if id(value) in _loaded_functions:
        return _loaded_functions[id(value)][1]
    try:
        return bytes(cloudpickle.dumps(value))
    except Exception as error:  # Most tasks format nothing, so only one that does fails.
        return pickle.dumps(functools.partial(_fail_to_format, str(error)))


def _load(pickled: bytes) -> Any:
    return _note_loaded(pickle.loads(pickled), pickled)


def _note_loaded(value: object, pickled: bytes) -> Any:
    _loaded_functions[id(value)] = value, pickled
    return value


def _fail_to_format(why: str, *_: object) -> NoReturn:
    raise pickle.PicklingError(f"The caller has given pandas or NumPy a formatter that cannot be sent: {why}")


def _write_pandas(pandas: Any, options: Options) -> None:
    own = _read_pandas(pandas)
    for name, _, default in _options_of_pandas(pandas):
        if own.get(name, default) != (value := options.get(name, default)):
            value = _load(value) if type(value) is bytes else value
            with warnings.catch_warnings(action="ignore"):  # The caller has been told of a deprecated one.
                pandas.set_option(name, value)


# scikit-learn


def _state_of_sklearn(sklearn: Any) -> Any:
    return getattr(sklearn._config._threadlocal, "global_config", None) or sklearn._config._global_config


def _signs_of_sklearn(sklearn: Any, signs: Signs) -> bool:
    look_up = sklearn._config._threadlocal, "global_config", None
    signs.add_call(own := getattr(*look_up), getattr, *look_up)
    signs.add_parts(Parts((own, *signs.add_variables(vars(sklearn._config), "_global_config"))))
    return True


def _read_sklearn(sklearn: Any) -> Options:
    return _unlike(sklearn._config._global_config, _state_of_sklearn(sklearn))


def _write_sklearn(sklearn: Any, options: Options) -> None:
    defaults = sklearn._config._global_config
    sklearn.set_config(**{name: options.get(name, it) for name, it in defaults.items()})


LIBRARIES = {
    "decimal": _Library(_state_of_decimal, _read_decimal, _write_decimal, _signs_of_decimal),
    "numpy": _Library(_state_of_numpy, _read_numpy, _write_numpy, _signs_of_numpy),
    "pandas": _Library(_state_of_pandas, _read_pandas, _write_pandas, _signs_of_pandas),
    "sklearn": _Library(_state_of_sklearn, _read_sklearn, _write_sklearn, _signs_of_sklearn),
    "QuantLib": _Library(quantlib.read_settings, quantlib.read_settings, quantlib.write_settings),
}
OF_EACH_THREAD = ("decimal", "numpy", "sklearn")
_OF_ALL_THREADS = ("pandas", "QuantLib")
_IMPORTED_AT_ONCE = ("decimal", "numpy")
"""Otherwise their options would go to whichever thread imports them first."""

_ready: dict[str, tuple[Any, _Library]] = {}
"""The libraries whose imports have ended."""
_waiting: dict[str, Options] = {}
"""The options for those that this worker has yet to import."""


def note_import(name: str) -> None:
    """A program may have a module of its own by that name, or a version that keeps its options elsewhere."""
    with contextlib.suppress(AttributeError, LookupError, TypeError):
        LIBRARIES[name].state(module := sys.modules[name])
        LIBRARIES[name].read(module)
        _ready[name] = module, LIBRARIES[name]
    if name in _ready and name == "QuantLib":
        quantlib.watch(_ready[name][0])
    if name in _ready and name in _waiting:
        _write(name, _waiting.pop(name))


def state() -> list[object]:
    return [library.state(module) for module, library in list(_ready.values())]


def note_signs(signs: Signs, snapshot: Callable[[object], object]) -> None:
    signs.add_length(_ready, len(_ready))
    for module, library in list(_ready.values()):
        if not library.note_signs(module, signs):
            signs.add_call(snapshot(library.state(module)), library.state, module)


def read() -> dict[str, Options]:
    found = _waiting | {name: library.read(module) for name, (module, library) in _ready.copy().items()}
    return {name: it for name, it in sorted(found.items()) if it}


def write(options: dict[str, Options]) -> None:
    for name in LIBRARIES:
        if name in _ready:
            _write(name, options.get(name, {}))
        elif name in options:
            _waiting[name] = options[name]
            if name in _IMPORTED_AT_ONCE:
                with contextlib.suppress(ImportError):
                    importlib.import_module(name)
        else:
            _waiting.pop(name, None)


def without_functions(options: dict[str, Options]) -> dict[str, Options]:
    """Loading one may import the module that defines it, which must not happen inside another import."""
    return {
        library: {name: it for name, it in each.items() if type(it) is not bytes}
        for library, each in options.items()
    }


def for_this_thread(wanted: dict[str, Options], now: dict[str, Options]) -> dict[str, Options]:
    """The options of pandas and QuantLib stay as they are now, since all threads share them."""
    shared = {name: it for name, it in now.items() if name in _OF_ALL_THREADS}
    return {name: it for name, it in wanted.items() if name not in _OF_ALL_THREADS} | shared


@contextlib.contextmanager
def lending_to_this_thread(wanted: dict[str, Options]) -> Iterator[None]:
    """Those that each thread has for itself, unless this one has set its own."""
    ready = ((name, *_ready[name]) for name in OF_EACH_THREAD if name in _ready and name in wanted)
    with contextlib.ExitStack() as stack:
        for name in [name for name, module, library in ready if not library.read(module)]:
            stack.callback(_write, name, {})
            _write(name, wanted[name])
        yield


def without_defaults(options: dict[str, Options]) -> dict[str, Options]:
    """QuantLib's date is always among them, even before a worker imports it, and by default it is today's."""
    today = {"evaluationDate": (datetime.date.today() - quantlib.DAY_ZERO).days}
    return {name: it for name, it in options.items() if it != today}


def _write(name: str, options: Options) -> None:
    module, library = _ready[name]
    if library.read(module) != options:
        library.write(module, options)
