"""A script's structures of ctypes and msgspec, whose fields are laid out once, as the class is made.

Other classes are made empty and then get their attributes. These are made with their fields, and the
attributes that their library derives from those stay behind.
"""

import operator
import sys
import types
from typing import Any

from cloudpickle import cloudpickle

_LAYOUT = "_pack_", "_align_", "_layout_", "_anonymous_", "_fields_"
_OPTIONS = (
    *("array_like", "cache_hash", "dict", "eq", "forbid_unknown_fields", "frozen", "gc", "omit_defaults"),
    *("order", "repr_omit_defaults", "tag", "tag_field", "weakref"),
)


def is_of_ctypes(cls: type) -> bool:
    ctypes = sys.modules.get("_ctypes")
    return ctypes is not None and issubclass(cls, ctypes.Structure | ctypes.Union)


def _is_of_msgspec(cls: type) -> bool:
    return issubclass(cls, getattr(sys.modules.get("msgspec"), "Struct", ()))


def derived_names(cls: type) -> set[str]:
    """Those of its attributes that come from making it."""
    if is_of_ctypes(cls):
        return {name for name, it in vars(cls).items() if name in _LAYOUT or type(it).__name__ == "CField"}
    if not _is_of_msgspec(cls):
        return set()
    own = {name for name, it in vars(cls).items() if it is _NO_SUBCLASSES or name.startswith("__msgspec")}
    return own | {"__match_args__", "__slots__", *vars(cls).get("__slots__", ())}


def reduce_unnamed(cls: Any) -> Any:
    """A metaclass of ctypes, or a type such as `c_char * 8`. Otherwise `None`."""
    if cls.__module__ == "_ctypes":
        bases = sys.modules["_ctypes"].Structure, sys.modules["_ctypes"].Union
        return next(((type, (it,)) for it in bases if type(it) is cls), None)
    is_array = cls.__base__ is getattr(sys.modules.get("_ctypes"), "Array", ())
    return (
        (operator.mul, (cls._type_, cls._length_)) if is_array and cls is cls._type_ * cls._length_ else None
    )


def with_fields(cls: Any, make: Any, arguments: tuple[Any, ...]) -> tuple[Any, tuple[Any, ...]]:
    """Takes and returns how an empty copy is made."""
    if is_of_ctypes(cls):
        if not all(map(_is_laid_out_alone, vars(cls).get("_fields_", ()))):
            raise TypeError(f"{cls.__name__} has a pointer or a byte order, so define it in a module")
        arguments[3].update({name: vars(cls)[name] for name in _LAYOUT if name in vars(cls)})
    elif _is_of_msgspec(cls):
        arguments[3].pop("__slots__", None)
        return _make_struct, (*arguments[:-1], _description_of(cls))
    return make, arguments


def _is_laid_out_alone(field: tuple[Any, ...]) -> bool:
    kind = field[1]
    while hasattr(kind, "_length_"):
        kind = kind._type_
    return is_of_ctypes(kind) or getattr(sys.modules["ctypes"], kind.__name__, None) is kind


def _description_of(cls: Any) -> tuple[Any, ...]:
    names, nothing = cls.__struct_fields__, sys.modules["msgspec"].NODEFAULT
    defaults = dict(zip(reversed(names), reversed(cls.__struct_defaults__), strict=False))
    encoded = dict(zip(names, cls.__struct_encode_fields__, strict=True))
    fields = {}
    for name in (it for it in vars(cls).get("__annotations__", ()) if it in encoded):
        fields[name] = {"name": encoded[name]}
        if type(default := defaults.get(name, nothing)).__name__ == "Factory":
            fields[name]["default_factory"] = default.factory
        elif default is not nothing:
            fields[name]["default"] = default
    options = {name: getattr(cls.__struct_config__, name) for name in _OPTIONS}
    options["tag"] = False if options["tag"] is None else options["tag"]
    options["kw_only"] = fields.keys().isdisjoint(cls.__match_args__)
    return fields, options, hasattr(cls, "__post_init__"), list(encoded.items())


def _make_struct(
    metaclass: type, name: str, bases: Any, body: Any, tracking_id: str, description: Any
) -> Any:
    fields, options, has_post_init, expected = description
    body = body | {name: sys.modules["msgspec"].field(**it) for name, it in fields.items()}
    body |= {"__annotations__": dict.fromkeys(fields, Any), "__init_subclass__": _NO_SUBCLASSES}
    if has_post_init:  # The library keeps the function that it finds now.
        body["__post_init__"] = lambda self: self.__post_init__()
    cls: Any = types.new_class(name, bases, {"metaclass": metaclass, **options}, lambda it: it.update(body))
    if has_post_init:
        del cls.__post_init__
    if list(zip(cls.__struct_fields__, cls.__struct_encode_fields__, strict=True)) != expected:
        raise TypeError(f"the fields of {name} cannot be copied, so define it in a module")
    return cloudpickle._lookup_class_or_track(tracking_id, cls)


def _refuse_subclass(cls: type, /, **_: object) -> None:
    """The rules that would name its fields and its tag cannot be read from the original."""
    raise TypeError(
        f"a task cannot derive {cls.__name__} from the script's Struct, so define that in a module"
    )


_NO_SUBCLASSES: Any = classmethod(_refuse_subclass)
