"""A chain of random checkpoints. Each driver follows one, and so does this script under `tenure submit`.

Each value names its input, so a launch that mixes two versions of a name shows in the record.
"""

import itertools
import logging
import os
import secrets
import time

from record import line, log, scratch

import tenure

BATCH_ITEMS = 20


def draw(run: str, step: int, before: tuple[str, str]) -> tuple[str, str]:
    log("stepped", run=run, step=step, value=(value := secrets.token_hex(4)))
    return value, before[0]


def spread(index: int, *, source: tuple[str, str]) -> str:
    time.sleep(0.05)
    return f"{source[0]}:{index}"


def submit_step(run: str, step: int, before: object) -> tenure.ObjectRef:
    """It changes nothing, so a later launch must skip it."""
    logging.getLogger("record").warning(line("computes", run=run, step=step))
    return tenure.remote(draw).remote(run, step, before)


def submit_step_and_write(run: str, step: int, before: object) -> tenure.ObjectRef:
    """It writes a file, so every launch calls it. Its task must not run again if it was saved."""
    log("calls_again", run=run, step=step)
    return tenure.remote(draw).remote(run, step, before)


def submit_batch(source: tenure.ObjectRef) -> object:
    return tenure.remote(spread).map(range(BATCH_ITEMS), source=source)


def follow(run: str) -> None:
    logging.getLogger("record").handlers = [logging.FileHandler(os.environ["CHECK_RECORD"])]
    latest = ("start", "")
    for step in itertools.count():
        began = time.monotonic()
        submit = submit_step_and_write if step % 5 == 4 else submit_step
        latest = tenure.checkpoint(f"step/{step}", submit, run, step, latest)
        value, before = tenure.get(latest)
        log("checkpoint", run=run, step=step, value=value, before=before, began=began)
        if step % 8 == 0:
            items = tenure.get(tenure.checkpoint(f"batch/{step}", submit_batch, latest))
            log("saved_batch", run=run, step=step, source=value, items=items, count=BATCH_ITEMS)
        if scratch("stop").exists():
            return
        if not (
            reached := scratch(f"claims/{run}-step-{step}")
        ).exists():  # A later launch catches up at full speed.
            reached.touch()
            time.sleep(0.5)


if __name__ == "__main__":
    tenure.init(resume=True)
    log("launched", run="submitted")
    follow("submitted")
    log("finished", run="submitted")
