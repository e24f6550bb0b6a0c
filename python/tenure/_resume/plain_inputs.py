"""A plain task among a name's inputs may be about to clear that name's files. **They are judged after it.**

So `checkpoint` waits for such inputs. A script whose names each have a slow input of their own would then run
those one by one. Once it has lost some seconds in that way, each name's handle waits in its place, and raises
if the files have gone meanwhile.
"""

import time
from collections.abc import Sequence

from tenure._api import session
from tenure._code import questions
from tenure._decorator import remote
from tenure._native import Client, ObjectRef
from tenure._resume.digests import Digest
from tenure.exceptions import ResumeError

_LEAST_PATIENCE_S = 60.0
_MOST_LOST_S = 5.0


class PlainInputs:
    def __init__(self, client: Client, longest_launch_s: float) -> None:
        self._client, self._patience_s = client, max(_LEAST_PATIENCE_S, 2 * longest_launch_s)
        self._waited_s = self._longest_wait_s = 0.0

    def become_ready(self, digests: Sequence[ObjectRef[Digest]]) -> bool:
        """The longest wait is not lost, since the job could not have ended before that input."""
        start, digests = time.monotonic(), list(dict.fromkeys(digests))
        left_s = self._longest_wait_s + _MOST_LOST_S - self._waited_s
        patience_s = 0 if left_s <= 0 else self._patience_s if self._longest_wait_s < _MOST_LOST_S else left_s
        ready, _ = self._client.wait(digests, len(digests), patience_s, False)
        self._waited_s += (waited_s := time.monotonic() - start)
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
