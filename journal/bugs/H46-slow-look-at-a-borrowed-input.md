# H46: a task waited 10 s for a borrowed input that could be read again

## How it showed

The simulator's seed 1913, once K5's messages had reshuffled the seeds. A task stalled on another driver's value whose rebuild had raised. The value was
rebuilt 5 s later, and the task went on showing the error.

## Cause

A stalled task pauses for 10 to 30 s after an exception or a want of workers, since each look runs it again. That was applied to a failure that it had only
inherited, where a look is one question to the input's owner.

## Fix

The long pause is only for a task's own failure (`owner/stalling.rs`).

## Tests

Seed 1913, in `seeds_that_once_failed_keep_every_promise`. A later change to the core may move the case away from that seed. None was replaced.

## Cost

Reasoned: such a task asks the owner once a second at first. A rebuild that keeps failing is still tried at most every 10 s.
