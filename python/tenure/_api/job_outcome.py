"""Works out how a job has ended, for `tenure jobs` and the history."""

import sys
import threading
import traceback

from tenure._api import job_notes
from tenure._native import Client
from tenure._values.task_errors import without_arguments


def note_shutdown(client: Client) -> None:
    """The job has failed if `shutdown` is called during an exception, as from a `finally` block."""
    if (main := threading.main_thread()).ident == threading.get_ident() and not main.is_alive():
        note_exit(client)  # An exit handler has called it.
    error = sys.exception()
    is_harmless = isinstance(error, GeneratorExit) or (isinstance(error, SystemExit) and not error.code)
    client.note_outcome(None if is_harmless else _describe(error), is_exiting=False)
    job_notes.note_end_of_session(client.was_killed)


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
