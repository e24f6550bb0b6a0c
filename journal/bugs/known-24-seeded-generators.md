# known-24: tasks repeated each other's random numbers

## How it showed

An earlier review found it. A module seeded a generator, and 40 tasks on 4 CPUs made 10 distinct draws.

## Cause

Each worker repeats the import, and with it the seed.

## Fix

One process's numbers cannot be had, since tasks run in no order. So a worker watches the generators that imports and set-ups have seeded. A task that draws from one, and has not seeded it, asks the driver whether it is the first to do so. Any other raises `StateError`, unless the driver has since seeded its own again. That task then gets a fresh worker.
Raising for every such draw was rejected, since a single task has the right numbers. Seeding each worker afresh was rejected, since the run would silently not be repeatable.

`streams.py` tells a draw from a new seed or state. At first it refused tasks that assign a state (arrival-3). For a Mersenne Twister of NumPy's it now repeats the draws, up to 2**29, so a task that makes more is missed.
A task that only restores a state which it has saved from the same stream needs `local`. A generator among the script's own globals is not watched, and nor are NumPy's before its version 2.

## Tests

`draws_of_a_modules_seeded` and `one_task_may_draw_from_a_seeded_generator` and `common_random_numbers`.

## Cost

A worker reads each such generator's state after every task. A job on one worker, whose tasks happened to draw in order, is refused too.
