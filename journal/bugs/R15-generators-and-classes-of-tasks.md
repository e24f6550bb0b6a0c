# R15: a jumped generator, or an instance of an earlier task's class, was refused its rebuild

Found by a tester, in the review of e9aff426.

## How it showed

Results with `Generator(PCG64(7).jumped(i))`, or with an instance of a subclass that another task had defined, raised `NondeterministicTaskError` after one node was killed.

## Cause

NumPy pickles the entropy that a generator was made with, which decides none of its draws. A class has `__module__` among its attributes in the worker that defined it, and not in one that loaded it.

## Fix

Neither is trusted by [the worker's rule](../trusted-results.md), so their owner keeps both. Their digests are unchanged.

## Tests

`whose_state_is_fixed` and `an_earlier_task_defined` in `tests/bugs/test_lineage.py`.

## Cost

A chain that carries a generator in its state has every step copied to its owner. One that carries a seed, or `bit_generator.state`, does not.
