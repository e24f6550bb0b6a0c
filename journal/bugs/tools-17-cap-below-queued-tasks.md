# tools-17: A cap that is lowered below queued tasks stops the account's other jobs

A tester of the operator's tools found it at e24b8baa. Its kind is "crash or hang" (model-labelled).

**What it takes.** Plain use: one job has tasks of 2 CPUs queued, and `max_cpus` goes from 2 to 1.

**How it showed.** Another job's tasks of 1 CPU in that account had not finished after 40 s, on one idle node or on two. They run if the cap was 1 from the start, and another account's run too.

**The promise.** `docs/sharing.md`: a lowered cap "is reached as tasks end", and only "A task that alone needs more than the cap waits".

**The cause**, from reading the code. `Quota::review` in `crates/core/src/runner/caps.rs` reports the queued task as `widest`. `Part::round_down` in `policy/allocator/quotas.rs` then rounds the node's quota down to 0.

**The fix.** A runner hands back the queued attempts that exceed their cap, and asks no quota for them. No cost is expected.

**The test** is `test_tasks_that_are_too_large_for_a_cap_hold_up_no_other_job`.
