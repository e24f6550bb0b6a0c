"""Works out how a job has ended, for `tenure jobs` and the history."""

import sys
import threading
import traceback

from tenure._api import job_notes
from tenure._native import Client, fail_at_exit
from tenure._values.task_errors import without_arguments
from tenure.exceptions import ExitHandlerError


def wind_up(client: Client) -> None:
    """Waits for the job's workers to finish, and then notes how it has ended."""
    was_failing = _is_failure(sys.exception())
    try:
        failure, owed = client.wind_up()
        if text := _describe_exit_losses(failure, owed):
            if was_failing or client.was_killed:  # That cause says more.
                print(f"tenure: error: {text}", file=sys.stderr)
            else:
                if _is_exiting():  # Python ignores an exit handler's error.
                    fail_at_exit()
                raise ExitHandlerError(text)
    finally:
        _note_shutdown(client)


def _describe_exit_losses(failure: tuple[str, str] | None, owed: list[str]) -> str:
    parts = []
    if failure is not None:
        parts.append(
            f"An exit handler or finalizer has failed in a worker on node {failure[0]}:\n{failure[1]}"
        )
    if owed:
        parts.append(
            f"{len(owed)} of this job's workers, one of them on node {owed[0]}, died, hung or were cut off "
            "before they had run the job's exit handlers and finalizers and closed its native files. What "
            "finished tasks had left to those may be lost. The values that tasks returned are unaffected. "
            "Save and close within each task, and register a handler that only tidies up in the script."
        )
    return "\n".join(parts)


def _is_exiting() -> bool:
    return (main := threading.main_thread()).ident == threading.get_ident() and not main.is_alive()


def _note_shutdown(client: Client) -> None:
    """The job has failed if `shutdown` is called during an exception, as from a `finally` block."""
    if _is_exiting():
        note_exit(client)  # An exit handler has called it.
    error = sys.exception()
    client.note_outcome(_describe(error) if _is_failure(error) else None, is_exiting=False)
    job_notes.note_end_of_session(client.was_killed)


def _is_failure(error: BaseException | None) -> bool:
    return not isinstance(error, GeneratorExit | None) and not (
        isinstance(error, SystemExit) and not error.code
    )


def note_exit(client: Client) -> None:
    """The process is exiting with its session open, so its exit status decides."""
    uncaught = getattr(sys, "last_value", None)
    # After an uncaught Ctrl-C a script ends by that signal, and so has no exit status.
    has_status = not isinstance(uncaught, KeyboardInterrupt) or hasattr(sys, "ps1")
    client.note_outcome(_describe(uncaught), is_exiting=has_status)


def _describe(error: BaseException | None) -> str | None:
    """One line that names the error, and then its traceback."""
    if error is None:
        return None
    summary = "".join(traceback.format_exception_only(error)).strip().partition("\n")[0]
    text = f"{summary}\n\n{''.join(traceback.format_exception(error))}"
    return without_arguments(text).encode("utf-8", "backslashreplace").decode()
