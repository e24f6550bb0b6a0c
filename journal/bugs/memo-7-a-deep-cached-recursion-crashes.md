# memo-7: a deep recursion through a cache crashes its worker

## How it showed

A tester of the fixes to caches found it. A task raises its recursion limit, and a cached function recurses 4,000 deep, on Python 3.11. The worker crashes with SIGSEGV, where a plain loop reaches 12,000.

A depth of 3,000 works and 4,000 crashes. At 1ee611c8, 4,000 worked and 6,000 crashed, and a script's cache that the driver had used crashed at 5,000. So the bug is older, and f7f4f198 has made it worse.

## Cause

From reading, the native wrapper in `observed.rs` adds its frames to each level, on a stack of the usual 8 MiB. Those frames seem to have grown when `fill` became a function of its own.

## Fix

The work before and after a miss has functions of its own, which have returned while the recursion goes on. A module's cached function now reaches a depth of 6,000, where 1ee611c8 crashed. One of the script's reaches 4,000, where 1ee611c8 crashed too. Those figures are from builds with no link-time optimization. A release build reaches 7,000 and 4,000, and crashes at 8,000 and 5,000.

**It is still open** past those depths, since each level has a native frame that a plain loop lacks.

## Tests

`test_7_` in `test_caches_in_sound_programs.py`. Its case with a depth of 10,000 is expected to fail.

## Cost

None was measured.
