"""The job's modules that only tasks import. **Each import has the settings of its own task.**

A fork of the caller would import such a module anew. A worker keeps it instead, which gives the same values
as long as neither task had changed anything by the time of its import. So a task that has changed something,
and then imports a module that an earlier task has loaded, is run again in a fresh worker. If it has had an
effect by then, it raises instead.
"""

import sys
from importlib.machinery import ModuleSpec

from tenure._inspection import declarations, refusal
from tenure._state import call_record, draws
from tenure._state.surroundings import leftovers
from tenure._values import classes

_importers: dict[str, int] = {}
"""For each of these modules, the lineage of the task that has loaded it."""


class _ReportingSpec(ModuleSpec):
    """Importing a loaded module calls no finder, but Python does ask its spec whether it is still loading."""

    @property
    def _initializing(self) -> bool:
        if not str(sys._getframe(1).f_globals.get("__name__")).startswith("tenure."):
            _check_import(self.name)
        return bool(vars(self).get("_initializing"))

    @_initializing.setter
    def _initializing(self, value: bool) -> None:
        vars(self)["_initializing"] = value


def note(spec: ModuleSpec) -> None:
    """The running task has loaded a module that its caller had not."""
    if classes.running is not None and type(spec) in (ModuleSpec, _ReportingSpec):
        _importers[spec.name], spec.__class__ = classes.running.lineage, _ReportingSpec


def _check_import(module: str) -> None:
    task = classes.running
    if task is None or not task.has_started or task.is_serving or _importers.get(module) == task.lineage:
        return
    if declarations.is_local(module):
        return
    # An import cannot read the variables of the task's copy of the script.
    if changed := leftovers.check(with_script=False) or draws.overruled_by(module):
        # Python may swallow an error from this place, so the refusal waits for an effect or the task's end.
        refusal.note_other(
            f"An earlier task has imported {module} without this one's {changed[0]}. Import it at the top of "
            f'the script, or add tenure.local("{module}") if its import does not depend on that.',
            [module],
        )
        call_record.stop_before_effects()
