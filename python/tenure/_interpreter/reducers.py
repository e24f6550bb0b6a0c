"""The reducers that a program has registered for classes, which take the place of the classes' own."""

import copyreg
from collections import ChainMap
from collections.abc import Callable
from typing import Any

SERIALIZERS: dict[type, Callable[[Any], Any]] = {}
"""Those of `register_serializer`. They are not in `copyreg`, so `copy` and `pickle` do not use them."""

REGISTERED: ChainMap[Any, Any] = ChainMap(SERIALIZERS, copyreg.dispatch_table)
