"""What a caller needs to know of an actor's class: its methods, their signatures and their options.

That travels in every handle as plain data, so a caller never has to load the class.
"""

import functools
import inspect
import json
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple, TypeVar

from tenure._api.options import STREAMING, Options, whole_number, with_own_names
from tenure._functions.sending import dump_function
from tenure._interpreter import lazy_annotations, unsupported
from tenure._native import MethodTemplate, Shortcuts

F = TypeVar("F")

_MARK = "__tenure_method__"

BUILT_IN = ("__ray_call__", "__ray_ready__", "__ray_terminate__")
"""The methods that every actor has."""

check_count = whole_number(-1, 2**32 - 2)  # -1 is no limit


class MethodOptions(NamedTuple):
    num_returns: int = 1
    max_task_retries: int = 0
    retry_exceptions: str = ""
    """The pickle of the classes, in hex."""
    name: str | None = None
    backpressure: int | None = None

    def updated(self, changes: Mapping[str, object]) -> "MethodOptions":
        changes = with_own_names(changes)
        if unknown := sorted(changes.keys() - {*self._fields, "enable_task_events"}):
            why = unsupported.OPTIONS.get(unknown[0]) or f"The options are: {', '.join(self._fields)}."
            raise ValueError(f"An actor's method has no option {unknown[0]!r}. {why}")
        given = {name: it for name, it in changes.items() if it is not None and name in self._fields}
        checked: dict[str, Any] = {}
        if "max_task_retries" in given:
            checked["max_task_retries"] = check_count("max_task_retries", given.pop("max_task_retries"))
        as_for_a_task = Options().updated(given)
        checked |= {name: getattr(as_for_a_task, name) for name in given}
        if "retry_exceptions" in checked:
            checked["retry_exceptions"] = _pickle_classes(checked["retry_exceptions"])
        return self._replace(**checked)


def _pickle_classes(classes: tuple[type[BaseException], ...]) -> str:
    pickled, _, handles = dump_function(classes)
    if handles:
        raise ValueError("The classes in an actor's retry_exceptions may not refer to any handle.")
    return pickled.hex() if classes else ""


def method(function: Any = None, /, **options: object) -> Callable[[F], F]:
    """Sets the options of an actor's method: `@method(num_returns=2)`.

    Options:
        num_returns: How many results a call has (1). A method that yields is `"streaming"`.
        backpressure: A generator waits while it is this many items ahead of its reader.
        max_task_retries: How often a call may run again. The default is the actor's.
        retry_exceptions: `True` or a list of classes, for exceptions to use those retries too.
    """
    Options().updated({"retry_exceptions": options.get("retry_exceptions")})
    MethodOptions().updated(options | {"retry_exceptions": None})  # The classes may not be whole yet.

    def mark(function: Any) -> Any:
        setattr(getattr(function, "__func__", function), _MARK, options)
        return function

    return mark if function is None else mark(function)


Parameters = list[tuple[str, int, bool]]
"""Each one's name, its kind, and whether it has a default."""


class Method:
    """One method with one set of options. It is shared by all the handles of its class in a process."""

    __slots__ = ("_parameters", "accepted_shapes", "label", "name", "options", "shortcuts", "template")

    def __init__(self, label: str, name: str, parameters: Parameters | None, options: MethodOptions) -> None:
        self.label, self.name, self._parameters, self.options = label, name, parameters, options
        self.accepted_shapes: set[object] = set()
        self.template: MethodTemplate | None = None
        self.shortcuts = Shortcuts()

    def with_options(self, options: MethodOptions) -> "Method":
        return self if options == self.options else _variant(self, options)

    def check_call(self, shape: object, args: tuple[object, ...], kwargs: dict[str, object]) -> None:
        if self._parameters is not None:
            make: Any = inspect.Parameter
            parameters = (
                make(name, kind, default=... if has else make.empty) for name, kind, has in self._parameters
            )
            try:
                inspect.Signature(list(parameters)).bind(*args, **kwargs)
            except TypeError as error:
                raise TypeError(f"{self.label} cannot be called like this: {error}") from None
        self.accepted_shapes.add(shape)


@functools.lru_cache(maxsize=256)
def _variant(plain: Method, options: MethodOptions) -> Method:
    return Method(plain.label, plain.name, plain._parameters, options)


class Interface(NamedTuple):
    class_name: str
    methods: dict[str, Method]
    tables: dict[str, str] | None = None
    """See `table_keys`. Few actors have any."""


def describe(cls: type, max_task_retries: int) -> bytes:
    default = MethodOptions(max_task_retries=max_task_retries)
    methods: dict[str, object] = dict.fromkeys(BUILT_IN, (None, default))
    for name, function in methods_of(cls).items():
        options = default.updated(getattr(function, _MARK, {}))
        yields = inspect.isgeneratorfunction(function) or inspect.isasyncgenfunction(function)
        if yields and options.num_returns == 1:
            options = options._replace(num_returns=STREAMING)
        methods[name] = _parameters_of(cls, name, function), options
    return json.dumps([cls.__name__, methods], separators=(",", ":")).encode()


def with_tables(description: bytes, tables: dict[str, str]) -> bytes:
    return json.dumps([*json.loads(description), tables]).encode()


@functools.lru_cache(maxsize=1024)
def interface_of(description: bytes) -> Interface:
    class_name, described, *tables = json.loads(description)
    methods = {
        name: Method(f"{class_name}.{name}", name, parameters, MethodOptions(*options))
        for name, (parameters, options) in described.items()
    }
    return Interface(class_name, methods, *tables)


def methods_of(cls: type) -> dict[str, Callable[..., Any]]:
    """Of the special methods, only those that the class has defined in Python."""
    found: dict[str, Any] = {name: getattr(cls, name, None) for name in dir(cls) if name not in _NEVER_REMOTE}
    return {
        name: it
        for name, it in found.items()
        if inspect.isfunction(it) or (callable(it) and inspect.isroutine(it) and not name.startswith("__"))
    }


_NEVER_REMOTE = frozenset({"__copy__", "__deepcopy__", "__del__", "__init__", "__new__", "__setstate__"})
"""`copy` and `pickle` would take some of these for the handle's own."""


def _parameters_of(cls: type, name: str, function: Callable[..., object]) -> Parameters | None:
    """`None` if they are not known for certain. A decorator may take other arguments than what it wraps."""
    if not (inspect.isfunction(function) or inspect.ismethod(function)) or hasattr(function, "__wrapped__"):
        return None
    try:
        parameters = list(lazy_annotations.signature_of(function).parameters.values())
    except (TypeError, ValueError):
        return None
    takes_self = inspect.isfunction(inspect.getattr_static(cls, name))
    if takes_self and parameters and parameters[0].kind != inspect.Parameter.VAR_POSITIONAL:
        del parameters[0]
    return [(it.name, int(it.kind), it.default is not it.empty) for it in parameters]
