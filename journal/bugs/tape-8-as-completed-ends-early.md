# tape-8: `as_completed` ends early after a provisional error

A tester of the clients and connectors found it at 1acf5991. Its kind is: broken promise; a short answer with no second error if the program goes on.

## How it showed

There is no head, and an actor's node is paused for 21 s. The program catches the provisional error from `as_completed`, and calls `next` on the same iterator again, as it may with a generator or with `wait`.

The iterator then says that it has ended, and never yields the handles that were pending. The program had 3 of 6 values, and saw no further error.

It breaks R19 (each handle is yielded once) and C8. The manual says that it "raises a provisional error as `wait` does", and does not say that this ends it.

## Cause

`_drain` in `_api/completion.py` is a Python generator, which any exception ends. `Batch.values` ended in the same way in one run, after another job's driver had paused for 14 s. From reading, so does `ActorPool.map`.

## Fix

`as_completed` and `Batch.values` return iterators that are no generators, and go on after a provisional error. `ActorPool.map` still ends at its first error.

## Test

`test_as_completed_goes_on_after_a_provisional_error` in `tests/connectors/test_reading_through_a_silence.py`. The control, which passes, has a pause of 3 s.

## Cost

None is known.
