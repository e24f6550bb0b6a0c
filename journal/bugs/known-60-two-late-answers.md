# known-60: live workers are killed for want of a lease

**Found by** the simulator, in seeds 65001460 and 65012706.

**How it showed.** A submitter fell over 15 s behind with its messages, and a worker that ran its task was killed.

**Cause.** A lease counts from its request, and only one request was out at a time. So two late answers added up to a whole lease.

**Fix.** Once an answer has been late, the runner asks every 2 s, with up to ten requests out. Asking so at all times was rejected by reasoning, since behind a cut in one direction each request would put off the task's next attempt.

**Two stalls (old-5).** A later check showed that this is a loss: two pauses of a driver of 14 s, 0.1 s apart, killed a `Queue` with its item in 2 of 15 runs.
The driver answered only the request from the start of its first pause. A runner now also asks for an [extension](../liveness-and-backlogs.md) every 2 s while an answer is overdue, so a driver that wakes finds a recent request.
That costs one message every 2 s to a silent submitter, for as long as the lease lasts.

**What is left.** A submitter that reads a runner's messages more slowly than that runner asks, which is about once a second, still falls ever further behind, and can cost a worker.
In the open case it reads four batches in 14 s. [A patch](../patches/known-60-ask-a-submitter-that-is-heard.patch) that asks more often failed there, and so do extensions.
A submitter could renew a lease unasked, but that needs a known offset between two clocks, which a paused virtual machine would spoil.

Seeds 65015648, 66001148 and 66007703 passed before this change, and were not traced.

**Test.** The simulator's `two_late_answers_do_not_add_up_to_a_lease` and `two_stalls_of_its_submitter`. `falling_far_behind` is expected to panic.
