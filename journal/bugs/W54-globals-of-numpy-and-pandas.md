# W54: some arrays and frames were wrong, or refused, as an Executor's globals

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
