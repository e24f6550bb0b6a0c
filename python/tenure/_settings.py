"""The settings of libraries that change a result, and that a forked worker would inherit."""

import functools
import sys
from collections.abc import Callable
from typing import Any


def of_this_process() -> list[Callable[[], object]]:
    """Calls that make them in another."""
    calls: list[Callable[[], object]] = [functools.partial(sys.setrecursionlimit, sys.getrecursionlimit())]
    if (decimal := sys.modules.get("decimal")) is not None:
        calls.append(functools.partial(_set_decimal_context, decimal.getcontext().copy()))
    if (numpy := sys.modules.get("numpy")) is not None:
        modes = {error: mode for error, mode in numpy.geterr().items() if mode in ("raise", "ignore")}
        if modes != {"under": "ignore"}:
            calls.append(functools.partial(numpy.seterr, **modes))
    config = sys.modules.get("sklearn._config")
    # Only if it has been changed, since the import is slow.
    if config is not None and config.get_config() != getattr(config, "_global_config", None):
        calls.append(functools.partial(config.set_config, **config.get_config()))
    return calls


def _set_decimal_context(context: Any) -> None:
    import decimal

    decimal.setcontext(context)
