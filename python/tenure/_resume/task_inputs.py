"""Reads what a task is sent apart from its arguments: its function, its variables and the settings."""

import sys
import time
from collections.abc import Container
from typing import Any, NamedTuple

from tenure._api.remote import TaskFunction
from tenure._resume import generators
from tenure._resume.digests import Digest, Digester, OnlyInWorkers, combine, global_generators, joined
from tenure._resume.inputs import InputReader
from tenure._resume.variables import Variables

_KEPT_S = 1.0


class Used(NamedTuple):
    digest: Digest
    handles: list[Any]
    """Those in the arguments, as `Digester.handles` has them."""
    in_variables: list[Any]


class _Read(NamedTuple):
    digest: Digest
    handles: list[Any]
    variables: Variables


class TaskInputs:
    def __init__(self, reader: InputReader, root: str, despite: Container[str]) -> None:
        self._reader, self._root, self._despite = reader, root, despite
        self.behind = reader.behind
        self._of_tasks: dict[int, tuple[object, _Read, object]] = {}
        """Each with the template that the runtime would replace if any of it had changed."""
        self._of_definitions: dict[tuple[int, ...], _Read] = {}
        self._let_go_at = 0.0
        self._command_line = list(sys.argv)
        """The run's manifest has this one."""

    def used_by(
        self, task: TaskFunction[Any] | None, is_submitted: bool, arguments: Digest, digester: Digester
    ) -> Used:
        """Until the task has been submitted, the runtime has not looked for changes to what it is sent."""
        parts = [self._of_task(task, task._template if is_submitted else None)] if task is not None else []
        parts += [self._of_code_in(digester.definitions)] if digester.definitions else []
        digests = [arguments, *(it.digest for it in parts)]
        digest = Digest(
            "".join(it.value for it in digests),
            joined([it.code for it in digests]),
            unread=max(it.unread for it in digests),
        )
        return Used(digest, digester.handles, [handle for it in parts for handle in it.handles])

    def let_go(self) -> None:
        """Keeps nothing alive for long that the program has dropped, since that may have handles."""
        if time.monotonic() >= self._let_go_at:
            self._of_tasks, self._of_definitions, self._let_go_at = {}, {}, time.monotonic() + _KEPT_S

    def _of_task(self, task: TaskFunction[Any], template: object) -> _Read:
        if (known := self._of_tasks.get(id(task))) is not None and known[0] is template:
            return known[1]
        own = (digester := Digester(self._root)).digest(task)
        code, state = self._of_code_in(digester.definitions), self._reader.state()
        settings = {name: it for name, it in state.digests.items() if name not in self._despite}
        if sys.argv != self._command_line:
            settings["sys.argv"] = Digester(self._root).digest(sys.argv)
        read = _Read(
            combine(own, code.digest, settings),
            [*digester.handles, *code.handles, *state.marks.values()],
            code.variables,
        )
        if template is not None:
            self._of_tasks[id(task)] = template, read, task
        return read

    def _of_code_in(self, definitions: list[Any]) -> _Read:
        known = self._of_definitions.get(key := tuple(map(_identity_of, definitions)))
        if known is not None and not known.variables.generators and known.variables.are_unchanged():
            return known
        variables = self._reader.variables_of(definitions)
        unseen = [*global_generators().values(), *variables.local_generators]
        states = generators.digests_of(
            {name: it for name, it in variables.generators.items() if it not in unseen}
        )
        digests = {
            name: it._replace(unread="") if name in self._despite else it
            for name, it in variables.digests.items()
        }
        digest = combine(digests, variables.code(), {name: Digest(it) for name, it in states.items()})
        handles = [it for name in variables.digests for it in variables.readings[name].plain_handles()]
        self._of_definitions[key] = read = _Read(digest, handles, variables)
        return read


def _identity_of(definition: Any) -> int:
    """The digester makes a new `OnlyInWorkers` each time."""
    return -id(definition.definition) if isinstance(definition, OnlyInWorkers) else id(definition)
