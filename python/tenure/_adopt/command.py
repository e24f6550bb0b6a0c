"""`tenure adopt`. It is given its options as JSON."""

import contextlib
import json
import os
import subprocess
import sys
import tempfile
import textwrap
from pathlib import Path

from tenure._adopt import advice, declarations_file
from tenure._adopt.advice import Advice
from tenure._inspection import sightings
from tenure._inspection.declarations import FILE
from tenure._inspection.modules import prefixes

_MOST_RUNS = 5
_PAUSE_S = 0.5
_WIDTH = 100


def _run(command: list[str], on_trial: list[Advice]) -> tuple[int, list[Advice], list[sightings.Sighting]]:
    """Returns the script's status, what it needs besides these declarations, and what was seen.

    A variable that costs workers goes on trial at once. Each new worker reads the lines so far.
    """
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, sightings.FILE).touch()
        declarations_file.add(Path(folder, FILE), on_trial)
        environment = {
            name: it for name, it in os.environ.items() if name not in ("TENURE_ADDRESS", "RAY_ADDRESS")
        }
        with subprocess.Popen(
            [sys.executable, *command], env=environment | {sightings.VARIABLE: folder}
        ) as run:
            while True:
                with contextlib.suppress(subprocess.TimeoutExpired):
                    run.wait(_PAUSE_S)
                found = advice.for_all(seen := sightings.read(folder), Path(command[0]))
                if run.returncode is not None:
                    return run.returncode, found, seen
                declarations_file.add(Path(folder, FILE), [it for it in found if it.may_hide_others])
                if any(it.ends_the_run for it in found):
                    run.terminate()


def _find(command: list[str]) -> tuple[int, list[Advice]]:
    """It runs the script again with the lines so far, if a failure or a fresh start may have hidden more."""
    declared: dict[str, Advice] = {}
    for runs_left in reversed(range(_MOST_RUNS)):
        status, found, seen = _run(command, [*declared.values()])
        tried = [it for it in declared.values() if it.inside is not None]
        found += (each for it in tried for each in advice.for_library(it, seen))
        new = {it.name: it for it in found if it.declaration is not None and it.name not in declared}
        declared = {
            name: it for name, it in declared.items() if new.keys().isdisjoint([*prefixes(name)][1:])
        } | new
        is_complete = status == 0 and not any(it.may_hide_others for it in new.values())
        if is_complete or not new or not runs_left:
            break
        print(
            "\ntenure adopt: the script is run again with the lines so far.",
            file=sys.stderr,
        )
    found += (each for it in new.values() if it.inside is not None for each in advice.for_library(it, None))
    choices = {it.name: it for it in found if it.declaration is None}
    withdrawn = {name for name, it in declared.items() if it.inside is not None and name in choices}
    return status, [*(it for name, it in declared.items() if name not in withdrawn), *choices.values()]


def _paragraph(found: Advice) -> str:
    line = (
        f'tenure.{found.declaration}("{found.name}")'
        if found.declaration
        else f"{found.name or 'A task'} needs your choice"
    )
    return "\n".join(
        [line, *textwrap.wrap(found.reason, _WIDTH, initial_indent="    ", subsequent_indent="    ")]
    )


def main() -> None:
    options = json.loads(sys.argv[1])
    if not (script := Path(options["script"][0]).absolute()).is_file():
        sys.exit(f"error: there is no script at {script}")
    status, found = _find([str(script), *options["script"][1:]])
    lines = [it for it in found if it.declaration is not None]
    print("", *map(_paragraph, found), sep="\n\n" if found else "")
    if found:
        print("\nTasks went on past these differences, so do not use what this run has computed.")
    elif status == 0:
        print("The script needs no other declarations.")
    if lines and options["write"]:
        try:
            declarations_file.add(file := script.with_name(FILE), lines[::-1])
        except (OSError, ValueError) as error:
            sys.exit(f"error: cannot add these lines to {file}: {error}")
        print(f"The lines are now in {file}. Review them, since a wrong `local` is believed.")
    elif lines:
        print(f"With --write, the lines are added to {script.with_name(FILE)}.")
    if status != 0:
        sys.exit(f"error: the script has ended with status {status}, so it may need more")
    sys.exit(int(len(lines) < len(found)))


if __name__ == "__main__":
    main()
