# Repeated draws

## The problem

The first fix ([known-24](bugs/known-24-seeded-generators.md)) watched only the generators of modules. Every copy of the script's generator still gave the same numbers, and so did each build of a per-worker object.

## The design

**One worker may draw from each stream, and the driver decides which.** A task on any other raises `StateError`.

- A pickler gives each generator among a function's variables an *origin*. That lasts while the caller only draws, so shifted copies of one stream count as one. A new object or a new seed has another origin, so common random numbers stay possible.
- A module's generator is known by its name, its state, and the last set-up that seeded it. No other change of the caller's allows a second draw.
- Tasks that follow each other in one worker go on along the stream, as in one process. The first fix refused them.
- A builder draws in the name of its recipe.
- Python's generators report their seeds through their methods. A worker gives a seeded `RandomState` a subclass of its bit generator, which does the same. So a draw before a seed counts, and so does one after a seed has been taken back.

## What was rejected

- **Marks in the spare parts of a `RandomState`'s state.** A draw of a normal number overwrites them.
- **Marks in the driver's own generator.** They would change the digests of saved runs. So a driver that gives NumPy's generator the very state of its last call is not seen to have seeded it.
- **Running a refused task again from where the last one stopped.** The numbers would depend on the order in which tasks end.
- **Running a task twice to see whether its draw matters** (arrival-8). Two results can be equal by chance.

## What is left

- A generator in an argument or a `put` value is a copy, as the manual says.
- The driver's own later draws repeat those of a task.
- A caller that makes over 131,072 draws from NumPy's generator between two calls is taken to have seeded it.
- A generator that a module makes on first use is found as those of its import are. [quants-1](bugs/quants-1-sequences-start-again.md), [quants-2](bugs/quants-2-made-on-first-use.md) and [quants-4](bugs/quants-4-more-copies-of-generators.md) say which such sequences are missed.
- An initializer may give every worker one seed, as in a standard pool.
