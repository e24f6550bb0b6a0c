"""Lets IPython's `%autoreload` update the remote functions and classes that a notebook has imported.

It updates plain ones in place. Without this rule, `from rates import price` would keep running old code.
"""

import inspect
import sys
import weakref
from types import FrameType
from typing import Any

from tenure._inspection import reach

_AUTORELOAD = "IPython.extensions.autoreload"

_earlier = weakref.WeakKeyDictionary[Any, weakref.WeakSet[Any]]()
"""The earlier versions of each function or class. What `options` has made from one still uses it."""


def add_rule() -> None:
    rules = getattr(sys.modules.get(_AUTORELOAD), "UPDATE_RULES", None)
    if rules is not None and (_are_remote, _update) not in rules:
        rules.append((_are_remote, _update))


def is_running_in(frame: FrameType) -> bool:
    return str(frame.f_globals.get("__name__")).startswith("IPython.extensions.")


def _are_remote(old: object, new: object) -> bool:
    return type(old) is type(new) and old is not new and reach.is_remote(type(old))


def _update(old: Any, new: Any) -> None:
    earlier = _earlier.setdefault(new._function, weakref.WeakSet())
    earlier.update([old._function, *_earlier.get(old._function, ())])
    for it in earlier:
        sys.modules[_AUTORELOAD].update_generic(*map(inspect.unwrap, (it.function, new._function.function)))
    vars(old).clear()
    vars(old).update(vars(new))
