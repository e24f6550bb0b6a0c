# H19: a value on disk was loaded once for each mention, and the 24th `init` failed

## How it showed

A `get` or a task that listed four results of 16 MiB 40 times each grew by 1.3 GB if two of them were on disk. And a loop of `init`,
`get` and `shutdown` that kept a small array from each session failed in round 24 with "Cannot allocate memory".

## Cause

Each mention of a value on disk was read into memory of its own. Each view kept its whole arena, which has three mappings of 2 TiB.

## Fix

The mentions in one `get`, or among one task's inputs, share one loaded copy. A view keeps only the store's file and the mapping that
it points into. At most 16 sessions have a whole mapping for their views, and later ones map each view by itself, as they did already
after a write through a view.

## Tests

`…loaded_once_however_often_it_is_listed` and `…init_again_however_many_sessions…`, which first showed it, and one of 80 sessions in
`tests/bugs/test_leftovers.py`. No test was replaced.

## Cost

Native code that writes through one mention of a loaded value now changes the other mentions of the same read, as it does for a value
in shared memory. An ended session that still has views keeps one file descriptor. Neither was measured.

## Independent review

A developer who had not written the fix read it, and found no way for a live view to lose its bytes. No new program was run.
