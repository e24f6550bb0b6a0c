"""Finds the modules of which the driver runs another version than the one that its tasks get.

**Modules are compared by name**, since that is all that a pickle has of them. Editing a file is harmless
until the driver loads it, so a module is compared with what was sent only after it may have been loaded: when
it is new in `sys.modules`, when Python has looked for it, or when IPython's `%autoreload` has had its turn.
"""

import contextlib
import operator
import sys
from collections.abc import Callable, Iterator, Mapping
from importlib.machinery import ModuleSpec
from typing import Any, NamedTuple

from tenure._code import imports, loaded_text, local
from tenure._code.package_data import RESTART
from tenure._native import file_checksum

suspects: set[str] = set()
"""The modules to compare. Every submission asks whether there are any."""

_AUTORELOAD = "IPython.extensions.autoreload"


class _Sent(NamedTuple):
    checksum: str
    path: str | None
    """Where it was read from, unless that was an archive."""


class Reloads:
    def __init__(self) -> None:
        self._modules: dict[str, _Sent] = {}
        self._files: dict[str, str] = {}
        """Their checksums. A file in a folder of the working directory may be imported under any name."""
        self._compared: dict[str, object] = {}
        """The sent modules, as they were in `sys.modules` when they were last compared."""
        self._top_level: dict[str, object] = {}
        """A few of those, which are looked at for every value that is pickled."""
        self._mentioned: dict[str, tuple[str, str]] = {}
        """For each module that differs: its checksum in the driver, and what was said of it."""
        self.reloaded: set[str] = set()
        """Those of them that the driver has loaded anew, or that were edited before they were sent."""
        self._shell: Any = sys.modules["IPython"].get_ipython() if "IPython" in sys.modules else None
        sys.meta_path.insert(0, self)
        if self._shell is not None:
            self._shell.events.register("pre_run_cell", self._before_cell)

    def stop(self) -> None:
        with contextlib.suppress(ValueError):
            sys.meta_path.remove(self)
            if self._shell is not None:
                self._shell.events.unregister("pre_run_cell", self._before_cell)
        suspects.clear()

    def note_sent(self, checksums: Mapping[str, str], sources: Mapping[str, str]) -> None:
        """Tasks take a module from the last archive that has it."""
        for member, checksum in checksums.items():
            if (path := sources.get(member)) is not None:
                self._files[path] = checksum
            if member.endswith(".py"):
                name = member.removesuffix(".py").removesuffix("/__init__").replace("/", ".")
                self._modules[name] = _Sent(checksum, path)

    def find_spec(self, name: str, path: object, target: object = None) -> None:
        """Leaves the finding to the others. `importlib.reload` calls it too."""
        suspects.add(name)

    def _before_cell(self, *_: object) -> None:
        # `%autoreload` patches functions in place, and never imports.
        if _AUTORELOAD in sys.modules:
            suspects.update(sys.modules.copy())

    def is_any_replaced(self) -> bool:
        """A program can put another module in `sys.modules` without a search, as with `module_from_spec`."""
        compared = self._top_level
        return any(map(operator.is_not, map(sys.modules.get, compared), compared.values()))

    def warnings(self, send_again: Callable[[str], bool]) -> Iterator[str]:
        """`send_again` is given each package that has been reloaded, and returns whether it could."""
        compared = self._compared
        suspects.update(name for name, module in compared.items() if sys.modules.get(name) is not module)
        for package in {it.partition(".")[0] for it in suspects.copy() if self._is_reloaded(it)}:
            before = self._modules.copy()
            if send_again(package):  # The new version also has any edits that the driver has not loaded.
                edited = {name for name, it in before.items() if self._modules[name] != it}
                self.reloaded |= edited & sys.modules.keys()
                suspects.update(edited)
        by_package: dict[str, str] = {}  # One warning at a time is enough for each.
        while suspects:
            if (spec := local.spec_of(name := suspects.pop())) is not None:
                if spec.origin in self._files:
                    self._modules.setdefault(name, _Sent(self._files[spec.origin], spec.origin))
                for warning in self.compare(name, spec):
                    by_package.setdefault(name.partition(".")[0], warning)
            if name in self._modules:
                compared[name] = sys.modules.get(name)
        # It is replaced rather than changed, since other threads read it without the sender's lock.
        self._top_level = {name: module for name, module in compared.items() if "." not in name}
        yield from by_package.values()

    def _is_reloaded(self, name: str) -> bool:
        sent, spec = self._modules.get(name), local.spec_of(name)
        if sent is None or spec is None or spec.origin != sent.path:
            return False
        return file_checksum(spec.origin or "") != sent.checksum and loaded_text.is_loaded(
            spec, sys.modules[name]
        )

    def compare(self, name: str, spec: ModuleSpec) -> Iterator[str]:
        """A warning, if the driver has or would get other code under this name than its tasks."""
        if (sent := self._modules.get(name)) is None or (
            checksum := file_checksum(spec.origin or "")
        ) is None:
            return
        if spec.name != name and local.has_replaced_itself(name, sent.path):  # It forwards in tasks too.
            return
        mentioned, was_other = self._mentioned.pop(name, None), name in self.reloaded
        self.reloaded.discard(name)
        if checksum == sent.checksum:
            if name not in sys.modules:
                return
            is_edited = was_other or imports.was_surely_edited(spec, checksum)
            may_be_loaded = is_edited and (was_other or _AUTORELOAD in sys.modules)
            if may_be_loaded and loaded_text.is_loaded(spec, sys.modules[name]):
                imports.record(spec.origin or "")
                return
            if not is_edited and (
                _AUTORELOAD in sys.modules or not imports.was_edited_since_import(spec, checksum)
            ):
                return
            self.reloaded.update([name] if is_edited else [])
            what = (
                "has been edited since this driver imported it, and tasks get the edited version. Reload it, "
                "so that both run the same code."
            )
        elif spec.origin == sent.path:
            what = f"has been reloaded or changed, but a job's nodes keep its first version. {RESTART}"
            self.reloaded.update({name} & sys.modules.keys())
        else:
            what = (
                f"is {spec.origin} in this driver, but its tasks run {sent.path or 'the one in an archive'}, "
                "which differs. A job has one module of each name: the first that was sent, and runtime_env "
                "comes first. Give the two different names, or use a job for each."
            )
        self._mentioned[name] = checksum, what
        if mentioned != (checksum, what):
            yield f"The module {name} {what}"
