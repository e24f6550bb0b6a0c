# known-60: live workers are killed for want of a lease

**Found by** the simulator, in seeds 65001460 and 65012706.

**How it showed.** A submitter fell over 15 s behind with its messages, and a worker that ran its task was killed.

**Cause.** A lease counts from its request, and only one request was out at a time. So two late answers added up to a whole lease.

**Fix.** Once an answer has been late, the runner asks every 2 s, with up to ten requests out. Asking so at all times was rejected by reasoning, since behind a cut in one direction each request would put off the task's next attempt.

Two stalls of 14 s with a tenth of a second between them also cost a worker. The runner now asks again as soon as a late answer comes.

**What is left.** A submitter that falls 12 s behind at one stroke can still cost a worker. [A patch](../patches/known-60-ask-a-submitter-that-is-heard.patch) asks every 2 s whenever the submitter has been heard since the unanswered request.
Its case still failed, probably because that submitter reads only four messages in a round, so that more requests only lengthen its queue.

Seeds 65015648, 66001148 and 66007703 passed before this change, and were not traced.

**Test.** The simulator's `two_late_answers_do_not_add_up_to_a_lease`, and `two_stalls_of_its_submitter`, which failed without the second change. `falling_far_behind` is expected to panic.
