"""Ways in which an ordinary pickle of a script's object would differ from the original."""

import copyreg
import functools
import sys
from types import CodeType, FunctionType
from typing import Any

from tenure._interpreter.bytecode import steps_of

_PICKLING = {
    "__getnewargs__",
    "__getnewargs_ex__",
    "__getstate__",
    "__reduce__",
    "__reduce_ex__",
    "__setstate__",
}


def reduce_without_new(obj: Any) -> Any:
    """Its class's `__new__` has run already, and may count instances. `None` if it is to run again."""
    kind = type(obj)
    bases = [it for it in kind.__mro__[:-1] if it.__module__ not in ("abc", "typing")]
    is_plain = all(it.__module__ == "__main__" and _PICKLING.isdisjoint(vars(it)) for it in bases)
    codes = (it.__new__.__code__ for it in bases if type(it.__new__) is FunctionType)
    if not is_plain or kind in copyreg.dispatch_table or not all(map(_always_makes_one, codes)):
        return None
    return object.__new__, *obj.__reduce_ex__(5)[1:]


@functools.lru_cache(maxsize=1024)
def _always_makes_one(code: CodeType) -> bool:
    """A singleton's must run, which makes the copies in a task's pickles one object. So must a registry's."""
    steps = steps_of(code)
    has_choice = code.co_exceptiontable or any(it.is_jump_target for it in steps)
    effects = sum(it.opname in ("CALL", "CALL_FUNCTION_EX", "STORE_SUBSCR") for it in steps)
    return "__new__" in code.co_names and not has_choice and effects == 1 + ("super" in code.co_names)


def home_of_nan(value: object) -> str | None:
    """The module whose `nan` it is. That equals nothing, so `in` and a dict would not find a copy."""
    return next((it for it in ("math", "numpy") if value is getattr(sys.modules.get(it), "nan", None)), None)
