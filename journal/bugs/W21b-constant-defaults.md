# W21b: a default argument made each parent pickle its child again (open)

## How it showed

`resubmitted_itself_many_times` in `tests/bugs/test_core.py` ran past its 50 s on a slower machine, even an idle one. Each of its 66,000 steps took 0.8 ms.

## Cause

The fix for [W21](W21-globals-of-children.md) pickles a child again for each parent, unless it leads only to code. A default as plain as `cpus=1` counted as state.

## Fix

Positional defaults that are numbers, strings or `None` are no state (`_has_state` in `_remote.py`). A module that is sent by value now is.
The watch on a function sees its defaults or its code being replaced, and its first attribute being set. It had missed those, which gave wrong answers.

## Tests

That test is unchanged, and takes 11 to 13 s. In `tests/test_one_process.py`, "a child gets the defaults that its own parent has" and the two that begin
"a child sees its parent's" fail without the fix. None was replaced.

## Cost

The look for changes before each call of a trivial function takes 1.7 µs, where it took 0.2. A driver's empty tasks went from 51,000–104,000 a second to
46,000–101,000, with medians of 70,000 and 51,000. That is 15 runs of each on a noisy machine, and only the later build lacked link-time optimisation.

## Review

An independent review broke the first version, which watched only defaults that were there. A default had hidden older gaps by forcing a new pickle: a parent's change to
a module that is sent by value, to a helper's attributes, or to its code. Defaults that were removed and restored were missed too. The repair is the reviewer's, with
keyword defaults added, and its programs now agree with one process. A change to the defaults of a module's function is still missed ([W5g](W5g-changes-that-are-not-seen.md#still-open)).

A second review found that a helper's name, text, annotations and `__dict__` were missed in the same way. They are watched now ("a helper's name and annotations").
It also found what follows from seeing a function's first attribute, which now acts as a changed global does. If the driver sets one after its first call, a flag makes tasks
skip a set-up ([W106](W106-set-ups-in-other-forms.md)), a cached process id or lock is sent, and a worker's counter in that function's globals starts again. Those programs
were right before. The fix is kept, since without it any setting that is made in that way is ignored. W106 has since mended them for a function that sets
its own lock or process id, but not for a flag. Any other new attribute still restarts a worker's counter, as a changed global does.

A third review found that watching those five parts in a driver restarted workers' counters, and sent annotations that cannot be pickled. So only tasks watch them,
where the look takes 2.8 µs. That last change has a test ("does not restart a worker's count"), but was not reviewed.

The review of those later changes is in [W106](W106-set-ups-in-other-forms.md#review).

## Still open

A new attribute on one of the script's functions restarts a worker's counter.
`new_attribute_of_its_function` in `tests/bugs/test_leftover_cases.py` is expected to fail.

## Outcome

Tried. The driver's watch ignored the first attribute of a function whose own code uses none. `new_attribute_of_its_function` passed. But after `step.scale = 5` between two calls,
a task that reads `getattr(step, "scale", 1)` got the wrong value, with no error. That program is right today, and a lost setting is worse than a count that starts again, so it was undone.
