# strain-8: dropped results stay in two stores until a link has carried them for nobody

## How it showed

A tester of limits found it. A `get` times out or a task is cancelled, and the handles are dropped while the values are being fetched. The downloads go on, and both stores keep the values until they end. With 400 MiB on 50 Mbit/s that took 73 s.

## Cause

`Arrivals::call_off` ends only the downloads of precautions, and only the owner's `fetching` and `seconds` call it. A download whose read or attempt has ended runs to its end, and pins the copy at its source.

## Fix

None has been built yet.

## Test

`whose_read_has_timed_out_are_reclaimed` in `tests/references/test_dropped_reads_on_slow_links.py`.
