# known-60: live workers are killed for want of a lease

**Found by** the simulator, in seeds 65001460 and 65012706.

**How it showed.** A submitter fell over 15 s behind with its messages, and a worker that ran its task was killed.

**Cause.** A lease counts from its request, and only one request was out at a time. So two late answers added up to a whole lease.

**Fix.** Once an answer has been late, the runner asks every 2 s, with up to ten requests out. Asking so at all times was rejected by reasoning, since behind a cut in one direction each request would put off the task's next attempt.

**Two stalls (old-5).** A later check showed that this is a loss: two pauses of a driver of 14 s, 0.1 s apart, killed a `Queue` with its item in 2 of 15 runs.
The driver answered only the request from the start of its first pause. A runner now also asks for an [extension](../liveness-and-backlogs.md) every 2 s while an answer is overdue, so a driver that wakes finds a recent request.
That costs one message every 2 s to a silent submitter, for as long as the lease lasts.

**A submitter that is far behind.** One that reads a runner's messages more slowly than the runner asks falls ever further behind, so asking more often failed, in a patch and with extensions.
Each answer now carries its submitter's time. The runner adds the time between two answers, less a five-hundredth, to the earliest time at which the first can have been granted. So a lease counts from nearly its grant, however old the request.
That estimate is never later than the answer's arrival, and a suspension resets it. Whether a lease is fresh still goes by its request.

Seeds 65015648, 66001148 and 66007703 passed before this change, and were not traced.

**Test.** The simulator's `two_late_answers_do_not_add_up_to_a_lease`, `two_stalls_of_its_submitter` and `falling_far_behind`.
