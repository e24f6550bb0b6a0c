# R20: a rebuild saw what the driver did after the call

Found by a tester, in the review of e9aff426.

## How it showed

The driver went on to a second phase: it added a subclass, a registration, a folder on `sys.path` or an argument. An unread result of the first phase was then rebuilt as 11, for 1.
[lineage 1](../finds/lineage.md#1-a-rebuild-sees-what-the-driver-did-after-the-call-and-an-unread-result-silently-changes-value) has the cases.

## Cause

Old and new tasks shared workers, in which subclasses, registrations and imports cannot be taken back. And workers asked the driver for the job's present modules and command lines.

## Fix

All four are in the call, and in the key of its group of workers (`_Surroundings.choose`, `_code/pins.py`).

To put every local name there would start new workers whenever a folder appeared beside the script. So whether a name is local is settled when a worker first asks,
by the driver's node and with no race (`first/` in `offers.rs`). Only a name that was found absent and is listed later goes into later calls.
A pool's worker outlasts such changes, so it asks for the latest, as before.

## Tests

`test_rebuild_sees_the_program_as_it_was_at_the_call`, whose 8 cases failed, and `tests/test_pinned_program.py`.

## Cost

Each such change starts new workers, which have none of the old ones' caches. If the driver has changed `sys.argv` since `init`, so does each import of a local module.
A job's first workers ask the driver's node once for each top-level module that they import.

## Review

Late modules were right in tasks, `put` values, initializers, joblib, Dask and a second session. The cases are in `tests/bugs/test_pinned_programs_and_classes.py`.

- Mended: the pins leave out each import that had the job's command line. Inside an import that had another, a worker gave such a module that other one, and tasks had wrong numbers (`keeps_its_command_line`).
- Left, as a cost: a loop that registers a new class for each call starts a worker for each call.
