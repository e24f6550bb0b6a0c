# W54: some arrays and frames were wrong, or refused, as an Executor's globals (open)

## How it showed

- A global array of dates, or a frame with one, raised `PicklingError`.
- Once a call had only read a frame with dates or nullable integers, it no longer saw the caller's changes to it.
- A subclass of `ndarray`, and a frame, lost the attributes that the script had given them, such as a scale.

## Cause

Dates are pickled as a view, and views by their base, without end. pandas pickles its caches, so a read looked like a change. Neither library pickles added attributes.

## Fix

That view is copied, fingerprints leave out pandas' caches, and the attributes are sent.

## Tests

In `tests/test_pools.py`: "dates are globals", `reading_a_frame`, and "a global array or frame has the attributes".

## Cost

None.

## Review

Nineteen kinds of global were compared with one process, among them strided, masked, big-endian and record arrays of dates, and frames
with time zones, periods, categories and Arrow columns. So were six changes to a frame that calls had read. One was refused:
[L40](L40-frame-of-the-scripts-class.md). By reading, a frame's added attribute is still left out if its name begins with `_` and is
not in `_metadata`.

## Still open

An ordinary task loses every attribute that was added to a global frame, and a pool's call one whose name begins with `_`.
Each case of `attribute_of_a_frame` in `tests/bugs/test_leftover_cases.py` is expected to fail.

## Outcome

Tried. A global frame brought each added attribute that can be pickled, to tasks and to pools, and the driver's watch read them. Both cases passed. But two programs that are right today broke.
In each, a function notes its set-up as `FRAME.ready = True`, and the driver calls it first. The flag travelled, so the worker skipped the set-up. One gave a wrong answer with no error, and the other raised for want of
the lock that it keeps in `FRAME.lock`. A third program, which changes such attributes between calls, still disagreed with one process. So it was undone.
