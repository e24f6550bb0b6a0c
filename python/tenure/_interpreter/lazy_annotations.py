"""From Python 3.14 on, annotations are evaluated when they are first read, and may name what does not exist.

A program that never reads them is right even so, as when it imports a name only for the type checker. So such
annotations travel as strings.
"""

import functools
import importlib
import inspect
import sys
from collections.abc import Callable
from types import FunctionType
from typing import Any

from cloudpickle import cloudpickle

ARE_LAZY = sys.version_info >= (3, 14)


def of(definition: Any) -> dict[str, Any]:
    """Those of a function, or a class's own."""
    try:
        return definition.__annotations__  # type: ignore[no-any-return]
    except Exception:
        library = importlib.import_module("annotationlib")
        return dict(library.get_annotations(definition, format=library.Format.STRING))


def readable(function: FunctionType) -> FunctionType:
    """The function, or a stand-in to pickle if reading its annotations raises."""
    try:
        function.__annotations__  # noqa: B018
    except Exception:
        copy = FunctionType(function.__code__, function.__globals__, closure=function.__closure__)
        for name in "__defaults__", "__kwdefaults__", "__doc__", "__module__", "__name__", "__qualname__":
            setattr(copy, name, getattr(function, name))
        copy.__dict__, copy.__annotations__ = vars(function), of(function)
        return copy
    return function


def of_class(cls: type) -> dict[str, Any]:
    """What a copy needs in its body. Cloudpickle leaves out the function that evaluates them."""
    return {"__annotations_cache__": of(cls)} if ARE_LAZY and vars(cls).get("__annotate_func__") else {}


def set_state(function: FunctionType, state: Any) -> None:
    """Takes the place of cloudpickle's. `functools` reads only `__annotate__`, which a copy would lack."""
    _cloudpickles_own(function, state)
    if hints := function.__annotations__:
        vars(FunctionType)["__annotate__"].__set__(function, functools.partial(_annotate, hints))


def _annotate(hints: dict[str, Any], wanted_format: int) -> dict[str, Any]:
    library = importlib.import_module("annotationlib")
    return dict(library.annotations_to_string(hints) if wanted_format == library.Format.STRING else hints)


_cloudpickles_own = cloudpickle._function_setstate
if ARE_LAZY:
    # Under the same name, so that a pickle which the program makes itself can be loaded without tenure.
    cloudpickle._function_setstate = functools.wraps(_cloudpickles_own)(set_state)


def signature_of(function: Callable[..., object]) -> inspect.Signature:
    """A decorator may well change the signature, so what it wraps is no guide."""
    if sys.version_info >= (3, 14):
        lenient = importlib.import_module("annotationlib").Format.FORWARDREF
        return inspect.signature(function, follow_wrapped=False, annotation_format=lenient)
    return inspect.signature(function, follow_wrapped=False)


def reduce_forward_reference(reference: Any) -> Any:
    """A dataclass's field has one, which refers to all the globals of its module."""
    return type(reference), (reference.__forward_arg__,)
