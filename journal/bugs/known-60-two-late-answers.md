# known-60: live workers are killed for want of a lease

**Found by** the simulator, in seeds 65001460 and 65012706.

**How it showed.** A submitter fell over 15 s behind with its messages, and a worker that ran its task was killed.

**Cause.** A lease counts from its request, and only one request was out at a time. So two late answers added up to a whole lease.

**Fix.** Once an answer has been late, the runner asks every 2 s, with up to ten requests out. Asking so at all times was rejected by reasoning, since behind a cut in one direction each request would put off the task's next attempt.

**What is left.** A submitter that falls 12 s behind at one stroke can still cost a worker. [A patch](../patches/known-60-ask-a-submitter-that-is-heard.patch) asks more often whenever the submitter has been heard, and its case still failed.
So can two stalls of 14 s with a tenth of a second between them. [Asking again as soon as a late answer comes](../patches/known-60-renew-at-a-late-answer.patch) mended that, and was undone with a change for [known-47](known-47-long-steps.md).

Seeds 65015648, 66001148 and 66007703 passed before this change, and were not traced.

**Test.** The simulator's `two_late_answers_do_not_add_up_to_a_lease`. `falling_far_behind` and `two_stalls_of_its_submitter` are expected to panic.
