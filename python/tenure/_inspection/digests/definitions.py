"""Modules, classes and functions. One that can be imported counts by name, and is compared at its home."""

import contextlib
import enum
import functools
import gc
import sys
from collections.abc import Callable
from types import (
    CodeType,
    FunctionType,
    GetSetDescriptorType,
    MappingProxyType,
    MemberDescriptorType,
    ModuleType,
)
from typing import Any

from tenure._inspection import history
from tenure._inspection.digests import annotations
from tenure._inspection.digests.scope import module_of, namespace_of, peek
from tenure._inspection.modules import ABSENT, covered
from tenure._inspection.reach import Cached

BOOKKEEPING = frozenset(
    {
        *("__annotate__", "__annotate_func__", "__annotations_cache__", "__conditional_annotations__"),
        *("__builtins__", "__cached__", "__file__", "__loader__", "__package__", "__path__", "__spec__"),
        *("__annotations__", "__doc__", "__slotnames__", "__warningregistry__", "_abc_impl"),
        *("__tenure_constant__", "__tenure_local__", "__tenure_send__"),
        # Python 3.13 gives these to each class, and a copy of the class may lack them.
        *("__firstlineno__", "__static_attributes__"),
    }
)
"""The names in a module or a class that the interpreter or the runtime keeps for itself."""

_DERIVED_FIELDS = {"__dict__", "__pointer_type__", "__signature__", "__weakref__"}
_HEAP_TYPE = 1 << 9
_WITH_NAMESPACES = type, ModuleType
_DISPATCHER = functools.singledispatch(abs).__code__  # type: ignore[attr-defined]


def is_variable(name: object) -> bool:
    """Whether this key of a module's or a class's namespace is the program's."""
    is_name = type(name) is str and name.isidentifier() and name not in BOOKKEEPING
    return is_name and not str(name).startswith(("__pydantic_", "__tenure_"))


def is_definition(kind: type) -> bool:
    return kind is FunctionType or kind is Cached or issubclass(kind, _WITH_NAMESPACES)


def is_remote(kind: type) -> bool:
    is_named_so = peek(kind, "__name__") in ("ActorClass", "RemoteFunction", "TaskFunction")
    return is_named_so and module_of(kind).startswith("tenure.")


def is_dispatcher(function: FunctionType) -> bool:
    return function.__code__ is _DISPATCHER


def home_of(definition: Any) -> tuple[str, str] | None:
    """The module and the qualified name that it claims. A module's qualified name is empty."""
    module: object
    name: object
    if type(definition) is FunctionType:
        module, name = definition.__module__, definition.__qualname__
    elif issubclass(type(definition), ModuleType):
        module, name = namespace_of(definition).get("__name__"), ""
    elif issubclass(type(definition), type):
        module, name = module_of(definition), peek(definition, "__qualname__")
    else:
        module, name = getattr(definition, "__module__", None), getattr(definition, "__qualname__", None)
    return (module, name) if type(module) is str and type(name) is str else None


def name_of(definition: Any, is_job: Callable[[str], bool]) -> tuple[str, str] | None:
    """Its home, if that identifies it in every process."""
    if (home := home_of(definition)) is None:
        return None
    module, name = home
    if not name:  # A module that was made by hand has no home. A subclass is a library's lazy module.
        return home if module in sys.modules or type(definition) is not ModuleType else None
    if module == "__main__" or "<" in name:
        return None
    if not is_job(module):  # These keep their names even while the driver has patched the library.
        if issubclass(type(definition), type) and not peek(definition, "__flags__") & _HEAP_TYPE:
            return home
        if type(definition) is FunctionType and definition.__code__.co_qualname == name:
            return home if definition.__globals__.get("__name__") == module else None
    found: object = sys.modules.get(module)
    for part in name.split("."):
        found = namespace_of(found).get(part)
    return home if found is definition or (is_job(module) and _is_updated(definition, found, set())) else None


def _is_updated(old: Any, new: Any, assumed: set[int]) -> bool:
    """Whether `%autoreload` has given an earlier function or class all that the present one has."""
    if old is new or id(old) in assumed:
        return True
    if (kind := type(old)) is not type(new) or "IPython.extensions.autoreload" not in sys.modules:
        return False
    assumed.add(id(old))
    if kind is FunctionType and old.__code__ == new.__code__ and old.__globals__ is new.__globals__:
        parts = [
            [it.__defaults__, it.__kwdefaults__, *gc.get_referents(*it.__closure__ or ())]
            for it in (old, new)
        ]
    elif issubclass(kind, type) and (namespace_of(old).keys() ^ namespace_of(new).keys()) <= BOOKKEEPING:
        names = [it for it in namespace_of(old) if it not in BOOKKEEPING]
        parts = [[*peek(it, "__bases__"), *map(namespace_of(it).get, names)] for it in (old, new)]
    elif kind is tuple:
        parts = [[*old], [*new]]
    elif kind in (classmethod, property, staticmethod):
        parts = [[it for it in gc.get_referents(each) if callable(it)] for each in (old, new)]
    else:
        return kind in (GetSetDescriptorType, MemberDescriptorType) or (
            kind in (float, int, set, str) and old == new
        )
    return len(parts[0]) == len(parts[1]) and all(
        _is_updated(one, other, assumed) for one, other in zip(*parts, strict=True)
    )


def members_of(cls: type, skipped: frozenset[str], hold: Callable[[object], None]) -> dict[str, Any]:
    """The attributes of a class that are compared."""
    if issubclass(cls, enum.Enum):
        skipped |= {"_value2member_map_"}  # A `Flag` adds each combination that the program makes.
        if all(namespace_of(cls).get(name) is it for name, it in cls.__members__.items()):
            skipped |= {"_member_map_"}  # Each member is compared under its own name.
    attributes = dict(namespace_of(cls)) | _kept_by_metaclass(cls) | covered.get(id(cls), {})
    members = {
        name: member
        for name, member in attributes.items()
        if name not in BOOKKEEPING
        and member is not ABSENT
        and name not in skipped
        and not str(name).startswith("__pydantic_")
        and not (type(member) in (MemberDescriptorType, GetSetDescriptorType) and member.__objclass__ is cls)
    }
    hints = () if "__annotations__" in skipped else annotations.of(cls, hold)
    return members | {"__annotations__": hints} if hints else members


def _kept_by_metaclass(cls: type) -> dict[str, Any]:
    """A native metaclass has fields of its own, as msgspec's has for a struct's defaults."""
    found = {}
    for metaclass in peek(type(cls), "__mro__"):
        for name, field in (
            () if metaclass is type or metaclass is object else namespace_of(metaclass).items()
        ):
            if type(field) in (MemberDescriptorType, GetSetDescriptorType) and name not in _DERIVED_FIELDS:
                with contextlib.suppress(AttributeError):  # It is not set.
                    found[name] = field.__get__(cls)
    return found


def parts_of_code(code: CodeType) -> list[object]:
    """pytest rewrites the `assert` statements of a test module, so a function of a file counts by its line.

    A lambda has no statements and may share its line, and code that `exec` has compiled has no file. attrs
    compiles the hash of a string into its methods, but it makes them from fields that are compared.
    """
    parts: list[object] = ["code", code.co_qualname, code.co_firstlineno]
    is_compiled = code.co_filename.startswith("<") and not code.co_filename.startswith("<attrs ")
    if is_compiled or code.co_name.startswith("<"):
        parts += code.co_code, code.co_consts, code.co_names, code.co_varnames
    return parts


def parts_of_function(
    function: FunctionType, is_job: Callable[[str], bool], hold: Callable[[object], None]
) -> list[object]:
    if is_dispatcher(function):  # Its closure has a cache by class.
        return ["singledispatch", _registry_of(function)]
    # The methods of a class share one cell for `super()`, and their copies have one each.
    parts: list[object] = [
        "function",
        code := function.__code__,
        function.__defaults__,
        function.__kwdefaults__,
    ]
    if closure := function.__closure__:
        cells = zip(code.co_freevars, closure, strict=True)
        parts += ((*gc.get_referents(it), None)[0] if name == "__class__" else it for name, it in cells)
    namespace = function.__globals__
    name = str(namespace.get("__name__"))
    if is_job(name) and namespace_of(sys.modules.get(name)) is namespace:
        return [*parts, sys.modules[name]]
    if name == "__main__" or ("__package__" in namespace and not is_job(name)):
        return [*parts, name]  # A copy of the function has its own copy of these globals.
    hold(namespace)
    return [*parts, tuple((it, namespace[it]) for it in _names_in(code) if it in namespace)]


def _registry_of(dispatcher: Any) -> object:
    """The one that it uses. Its attribute `registry` is only a view, which `send` may have replaced."""
    for name in "dispatch", "registry":
        dispatcher = dispatcher.__closure__[dispatcher.__code__.co_freevars.index(name)].cell_contents
    return MappingProxyType(dispatcher)


def looked_up_by(code: CodeType) -> set[str]:
    """The modules that it may look for in `sys.modules`. This is a guess, and only causes imports.

    With no module's name as a constant, it may compute that of any which the program has assigned to.
    """
    found: set[str] = set()
    for constant in code.co_consts:
        if type(constant) is CodeType:
            found |= looked_up_by(constant)
    if "modules" not in code.co_names or "sys" not in code.co_names:
        return found
    named = {it for it in code.co_consts if type(it) is str and it in sys.modules}
    is_about_own_code = not {"__name__", "__module__"}.isdisjoint(code.co_names)
    is_computed = not named and not is_about_own_code and "get" in code.co_names
    return found | ({module for module, _ in history.assigned.copy()} if is_computed else named)


def _names_in(code: CodeType) -> list[str]:
    inner = (name for it in code.co_consts if type(it) is CodeType for name in _names_in(it))
    return sorted({*code.co_names, *inner} - BOOKKEEPING)
