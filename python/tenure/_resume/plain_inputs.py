"""A plain task among a name's inputs may be about to clear that name's files. **They are judged after it.**

So `checkpoint` waits for such inputs, but only for some seconds in all. An input may be waiting for the
script's next line, and names that each have a slow input would run those one by one. Afterwards each name's
handle waits in its place, and raises if the files have gone meanwhile.
"""

import time
from collections.abc import Sequence

from tenure._api import session
from tenure._code import questions
from tenure._decorator import remote
from tenure._native import Client, ObjectRef
from tenure._resume.digests import Digest
from tenure.exceptions import ResumeError

_MOST_LOST_S = 5.0


class PlainInputs:
    def __init__(self, client: Client) -> None:
        self._client = client
        self._waited_s = self._longest_wait_s = 0.0

    def become_ready(self, digests: Sequence[ObjectRef[Digest]]) -> bool:
        """The longest wait that succeeds is not lost, since the job could not have ended any sooner."""
        start, digests = time.monotonic(), list(dict.fromkeys(digests))
        patience_s = max(self._longest_wait_s + _MOST_LOST_S - self._waited_s, 0)
        ready, _ = self._client.wait(digests, len(digests), patience_s, False)
        self._waited_s += (waited_s := time.monotonic() - start)
        if len(ready) == len(digests):
            self._longest_wait_s = max(self._longest_wait_s, waited_s)
        return len(ready) == len(digests)


def with_second_look(verdict: ObjectRef[Digest]) -> ObjectRef[Digest]:
    """The verdict is a handle on the name, which is ready after that name's inputs."""
    checked: ObjectRef[Digest] = _looking_again.remote(verdict)
    return checked


def _look_again(name: Digest) -> Digest:
    if loss := questions.ask(session.client(), "loss_of_files", name.value):
        raise ResumeError(
            f"{name.value!r} was skipped before a task among its inputs had finished, and {loss}. Launch "
            "again, which computes it. To avoid this, wait for that task before the checkpoint."
        )
    return name


_looking_again = remote(name="compare_inputs")(_look_again)
