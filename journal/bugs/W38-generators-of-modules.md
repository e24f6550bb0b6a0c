# W38: a task ignores the seed that the driver gave a module's generator (open)

## How it showed

After `dice.seed(5)` in the driver, a task draws from the generator that importing `dice` gave.

## Cause

A module's generator is left to the worker on purpose ([W17](W17-changes-to-modules.md)).

## Fix

None. We built one that sends the generator's state like any other change, and undid it. The first task then drew the right number.
But after `dice.seed(5)`, 90 tasks on three workers drew only 32 different numbers, where they draw 90 today. A simulation that is
sound now would count each path three times.

No rule that goes by the driver's state can be right for both of these, since its generator is the same at all four calls:

```python
dice.seed(5)
a = roll.remote()
b = roll.remote()  # a and b must differ.
dice.seed(5)
a = roll.remote()
dice.seed(5)
b = roll.remote()  # They must be equal.
```

And to continue one sequence, the second task would have to wait until the first had made its last draw. Raising would refuse that
simulation, and the programs whose tasks seed the generator themselves. Seed it in the task.

## Tests

`test_a_known_difference_from_one_process_is_gone[W38]` is expected to fail.

## Cost

None.

## Outcome

None. Both programs above were run, and one process is right in both. Tasks keep the worker's generator, and are right only in the first. Two pools get the driver's, and are right only in the second.
