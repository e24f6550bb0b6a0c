# hedge-9: a seed in a cached function is undone

## How it showed

A tester of the fixes to caches found it. Three tasks each built a model for a new key, which called `np.random.seed(42)`, and then drew. They got three numbers, where a plain loop gets 0.497 each time. It was right at 1acf5991.

## Cause

`of_fills._does_seed_stand` keeps a seed only if the function returns `None`, or the seed comes from its arguments.

## Fix

The rule that gave each fill streams of its own was undone, which opens pricer-3 again. [What a fill does](../what-a-fill-does.md#streams-for-fills-were-undone) says why.

## Tests

`test_9_` in `test_sound_uses_of_caches.py`.
