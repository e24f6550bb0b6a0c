"""Lets native code repeat a driver's call, for as long as the checks in Python would find nothing new.

**The signs of a shortcut stand for all that those checks read.** They are taken before the checks are made
once more, and must hold afterwards, or another thread may have changed something in between.
"""

from typing import Any

from tenure._api import runs
from tenure._code import sender
from tenure._functions import loaded
from tenure._functions.sending import Sending
from tenure._native import Client, MethodTemplate, ObjectRef, Shortcuts, Signs, Template
from tenure._script_globals import puts
from tenure._script_globals.manifest import Brought, Manifest
from tenure._state import serializers

Call = tuple[tuple[Any, ...], dict[str, Any]]


def is_due(shortcuts: Shortcuts, call: Call) -> bool:
    """A worker's checks depend on its running task, so it has none."""
    args, kwargs = call
    return not loaded.is_worker and Shortcuts.suit((*args, *kwargs.values())) and shortcuts.is_another_due()


def add_for_a_task(
    client: Client, template: Template, sending: Sending, function: object, call: Call
) -> None:
    """`function` has a variable that names the `sending`."""
    signs, records = _common_signs()
    latest, state = [
        *signs.add_variables(vars(function), "sending"),
        *signs.add_variables(vars(sending), "signs"),
    ]
    if latest is not sending or state is None or not sending.has_state:
        return
    signs.include(state)
    handles, written = _hashes_in(call) + sending.handles, Manifest(sending.brought)
    if puts.may_need_a_plan(written, bool(handles)):
        plan = puts.plan_for(written, handles, sending.brought, sending.record or puts.NO_CODE, sending.plans)
        if plan is not sending.met_plan:
            return
        puts.note_signs_of_plan(signs, plan)
        record = plan.record
    else:
        record = sending.record if puts.are_records_kept() and not handles else None
    if signs.hold():
        sending.shortcuts.add(client, template, call, records, record, signs)


def add_for_a_method(shortcuts: Shortcuts, template: MethodTemplate, call: Call) -> None:
    signs, records = _common_signs()
    sender.note_signs(signs)
    signs.add_length(serializers.for_actors, 0)
    if (code := sender.current) is not None:
        code.note_call()
    if (handles := _hashes_in(call)) and puts.are_records_kept():
        plan = puts.plan_for(Manifest(None), handles, Brought(), puts.NO_CODE, {})
        if plan.given.changes:
            return
        puts.note_signs_of_plan(signs, plan)
    if signs.hold():
        shortcuts.add(template.client, template, call, records, None, signs)


def _common_signs() -> tuple[Signs, puts.Tables]:
    signs = Signs()
    signs.add_length(runs.recorders, 0)
    return signs, puts.note_signs(signs)


def _hashes_in(call: Call) -> list[int]:
    return [hash(it) for it in (*call[0], *call[1].values()) if type(it) is ObjectRef]
