"""The environment variables that the driver's program has changed, which its tasks get too.

**A module that the driver has imported sees in a worker the values that it saw there**, and cannot overrule
later ones. What an import or an installed library sets does not travel, since it may be for that machine or
process, and a worker runs that code too. A node that has its own value keeps it.
"""

import functools
import os
import re
import sys
import threading
import time
import typing
import zlib
from collections.abc import Callable, Container, Iterable
from types import CodeType
from typing import Any, NamedTuple

from tenure import _call_settings, _classes
from tenure._native import checksum
from tenure._surroundings import _inherited_variables

Values = dict[bytes, bytes | None]
"""`None` stands for a deleted one."""

_OF_ONE_PROCESS = re.compile(
    rb"(TENURE_|RAY_|PYTHON|PYTEST_|LD_|XDG_|OMP_|KMP_|GOMP_|MALLOC_|CONDA_).*|.*(_THREADS|_VISIBLE_DEVICES)"
    rb"|PATH|HOME|USER|HOSTNAME|PWD|DISPLAY|TMPDIR|TEMP|TMP|VIRTUAL_ENV|JAX_PLATFORMS|JAX_PLATFORM_NAME"
    rb"|(?i:(https?|ftp|all|no)_proxy)|SSH_AUTH_SOCK|MPLBACKEND|OPENBLAS_CORETYPE|ATEN_CPU_CAPABILITY"
)
_SETS_FOR_ITS_CALLER = sys.stdlib_module_names | {"dotenv", "_pytest"}
_data: dict[bytes, bytes] = vars(os.environ)["_data"]


class History(NamedTuple):
    now: Values
    imports: list[tuple[bytes, Values]]
    """The compressed names of modules, with the values at their imports. A missing one is the node's."""
    shared: dict[bytes, tuple[str, ...]]
    """Checksums of the driver's values at its start and at `init`. Any other is a node's own, and stays."""
    version: int
    """What a task has set in its worker lasts until the driver makes another change."""


def _frames() -> Iterable[Any]:
    frame: Any = sys._getframe(1)
    while frame is not None:
        yield frame
        frame = frame.f_back


# The driver's side


def _setter() -> CodeType | None:
    """The job's code that is changing a variable. `None` if an import or an installed library is."""
    frames = list(_frames())
    if any(it.f_code.co_filename.startswith("<frozen importlib.") for it in frames):
        return None
    for frame in frames:
        module = str(frame.f_globals.get("__name__"))
        if module == "__main__" or _classes.is_of_the_job(module):
            return typing.cast(CodeType, frame.f_code)
        if module != __name__ and module.partition(".")[0] not in _SETS_FOR_ITS_CALLER:
            break
    return None


def is_called_by_the_program() -> bool:
    """Whether this is the driver, and the job's code has called the caller, outside any import."""
    module = str(sys._getframe(2).f_globals.get("__name__")) if sys._getframe(1).f_back else ""
    if not _recorder.is_on or any(it.f_code.co_filename.startswith("<frozen importlib.") for it in _frames()):
        return False
    return module == "__main__" or _classes.is_of_the_job(module)


class _Recorder:
    def __init__(self) -> None:
        self.is_on = True
        self._base: Values = dict(_data)
        """As this process's start and its imports have set them."""
        self._changed: Values = {}
        self._pinned: set[bytes] = set()
        """These travel even once they are changed back, as an import has seen them."""
        self._at_init: set[bytes] = set()
        """So do these, which a cluster that was started here has inherited."""
        self._inherited = {os.fsencode(name): os.fsencode(it) for name, it in _inherited_variables().items()}
        self._values_at_init: dict[bytes, bytes] = {}
        self.setters: dict[bytes, CodeType] = {}
        self._last_set: dict[bytes, bytes] = {}
        """`patch.dict` deletes each variable and sets it again, which must not make it the setter."""
        self._seen: set[str] = set()
        self._module_count = 0
        self._imports: list[tuple[bytes, Values]] = []
        self._history: History | None = None
        self._version, self._summarized = 0, -1
        self._note_imports()
        self._take_earlier_changes()

    def _take_earlier_changes(self) -> None:
        """Nobody saw who made them, or when. They count if the script names them."""
        script = (it.f_code for it in _frames() if it.f_globals.get("__name__") == "__main__")
        named = {it for code in script for it in code.co_consts if type(it) is str}
        inherited = _inherited_variables()
        for text in named & (inherited.keys() | os.environ.keys()):
            name = os.fsencode(text)
            if inherited.get(text) != os.environ.get(text) and not _OF_ONE_PROCESS.fullmatch(name):
                self._changed[name] = _data.get(name)
                self._pinned.add(name)
                self._leave_to_the_node(name)

    def _leave_to_the_node(self, name: bytes) -> None:
        """For the imports so far."""
        for _, values in self._imports:
            values[name] = _THE_NODES

    def _note_imports(self) -> None:
        if len(sys.modules) != self._module_count:
            self._module_count, new = len(sys.modules), set(sys.modules.copy()) - self._seen
            self._seen |= new
            names = (it for it in map(str, new) if it.partition(".")[0] not in _ALWAYS_LOADED)
            if text := " ".join(sorted(names)):
                self._imports.append((zlib.compress(text.encode(errors="replace"), 1), dict(_data)))
                self._pinned |= {name for name, it in self._changed.copy().items() if it is not None}

    def changing(self, name: bytes, change: Callable[[], None]) -> None:
        if not self.is_on or _OF_ONE_PROCESS.fullmatch(name):
            return change()
        self._note_imports()
        change()
        if (setter := _setter()) is None and name not in self._changed:
            self._base[name] = _data.get(name)
            return None
        if setter is not None and name in _data and _data[name] != self._last_set.get(name):
            self.setters[name], self._last_set[name] = setter, _data[name]
        if _data.get(name) == self._base.get(name) and name not in self._pinned | self._at_init:
            self._changed.pop(name, None)
        else:
            self._changed[name] = _data.get(name)
        self._version += 1

    def note_start_of_job(self, env_vars: Iterable[str]) -> None:
        self._note_imports()
        for name in self._at_init - self._pinned:
            if _data.get(name) == self._base.get(name):
                self._changed.pop(name, None)
        for name in map(os.fsencode, env_vars):
            self._base[name] = _data.get(name)
            self._changed.pop(name, None)
            self._pinned.discard(name)
            self._leave_to_the_node(name)
        self._at_init, self._values_at_init = set(self._changed), dict(_data)
        self._version += 1

    def history(self) -> History | None:
        if (version := self._version) != self._summarized:
            now = self._changed.copy()
            imports = [
                (modules, {it: then.get(it) for it in now if not self._is_the_nodes(it, then.get(it))})
                for modules, then in (self._imports.copy() if now else ())
            ]
            tables = self._inherited, self._values_at_init
            shared = {name: tuple(checksum(it[name]) for it in tables if name in it) for name in now}
            self._history = History(now, imports, shared, version) if now else None
            self._summarized = version
        return self._history

    def _is_the_nodes(self, name: bytes, value: bytes | None) -> bool:
        """What the driver has inherited is never sent. It may be a secret that the program has deleted."""
        return value == _THE_NODES or value == self._inherited.get(name, _THE_NODES)


_THE_NODES = b"\0"
"""No variable can have this value."""
_ALWAYS_LOADED = sys.stdlib_module_names | {"tenure", "__main__"}

_recorder = _Recorder()
note_start_of_job = _recorder.note_start_of_job


def _watch() -> None:
    kind: Any = type(os.environ)
    assign, delete = kind.__setitem__, kind.__delitem__

    def assign_and_note(environment: Any, name: Any, value: Any) -> None:
        _recorder.changing(environment.encodekey(name), lambda: assign(environment, name, value))

    def delete_and_note(environment: Any, name: Any) -> None:
        _recorder.changing(environment.encodekey(name), lambda: delete(environment, name))

    kind.__setitem__, kind.__delitem__ = assign_and_note, delete_and_note


_watch()


def history() -> History | None:
    """It is the same object until a variable changes."""
    return _recorder.history() if _recorder.is_on else _adopted


def without_set_ups(sent: History | None, codes: Container[CodeType]) -> History | None:
    """Leaves out the variables that these have set. A task's code must not take its set-up for done."""
    if sent is None:
        return None
    now = {name: it for name, it in sent.now.items() if _recorder.setters.get(name) not in codes}
    return sent._replace(now=now) if now else None


# The worker's side

_adopted: History | None = None
"""The driver's, which tasks pass on."""
_nodes: dict[bytes, bytes] = {}
_at_import: dict[str, Values] = {}
_importing = threading.local()


def stop_recording() -> None:
    _recorder.is_on = False
    _nodes.update(_data)


def adopt(sent: History, parents: Container[bytes]) -> None:
    """It comes first in a function's pickle. `parents` are the variables that tasks have changed."""
    global _adopted
    if sent == _adopted:
        return
    if _adopted is None:
        parents = ()  # Those come next.
        wrap_imports(_load)
    _adopted = sent
    for modules, values in sent.imports:
        _at_import.update(dict.fromkeys(zlib.decompress(modules).decode().split(), values))
    own = {name for name in sent.now if name in _nodes and checksum(_nodes[name]) not in sent.shared[name]}
    _write({name: it for name, it in sent.now.items() if name not in parents and name not in own})


def _load(load: Callable[[Any], object], spec: Any) -> object:
    if _adopted is None or (then := _at_import.get(spec.name)) is None:
        return load(spec)
    outer = getattr(_importing, "names", None)
    # What the task has set for itself stays.
    names = [name for name, it in _adopted.now.items() if _data.get(name) == it] if outer is None else outer
    if outer is None and threading.active_count() > 1:  # The others would see the swap.
        names = [it for it in names if _data.get(it) != _nodes.get(it)]
    before = {it: _data.get(it) for it in names}
    during = {it: then.get(it, _nodes.get(it)) for it in names}
    _importing.names = names
    _write(during)
    try:
        return load(spec)
    finally:
        _importing.names = outer
        # An outer import goes on from what this one has set.
        _write({it: before[it] for it in names if outer is None or _data.get(it) == during[it]})


def wrap_imports(wrapper: Any) -> None:
    """Tracebacks and `warnings` skip it, as it has the file name of Python's own import code."""
    bootstrap: Any = sys.modules["_frozen_importlib"]
    wrapper.__code__ = wrapper.__code__.replace(co_filename="<frozen importlib._bootstrap>")
    bootstrap._load_unlocked = functools.partial(wrapper, bootstrap._load_unlocked)


def _write(values: Values) -> None:
    """They count as the worker's own, so a task's children are told only of what it has changed since."""
    for name, value in values.items():
        os.unsetenv(name) if value is None else os.putenv(name, value)
        for table in (_data, _call_settings._base):
            table.pop(name, None) if value is None else table.update({name: value})
        _call_settings._variables.pop(name, None)
    if b"TZ" in values:
        time.tzset()
