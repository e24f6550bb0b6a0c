# attempts-17: a higher priority never gets half a GPU

**Found by** a tester of attempts and workers.

**How it showed.** Two tasks held 0.6 of each of two GPUs, and neither was evicted.

**Cause.** The choice of victims counted GPUs in total.

**Fix.** It also asks whether some device would have room.

**Test.** `test_a_higher_priority_gets_half_a_gpu_from_tasks_that_hold_fractions`.
