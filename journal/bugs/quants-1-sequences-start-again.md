# quants-1: A module's sequence started again for each task

A tester of clients and connectors found it at e592424b. It is a regression. Its kind is "wrong answer" (model-labelled).

**How it showed.** All tasks drew the same points from a module's Sobol engine. So they do if a module counts out seeds, or seeds a global generator behind a flag.

**The cause.** Each task has its caller's state, so a change to a module ends with its task. The check of draws did not know SciPy's engines.

**The fix.** An engine is watched as any generator is, and `reset` counts as a seed. For a variable that a task has left changed, the worker now reads the module's source (`_inspection/seeding.py`). A second task raises if the variable counts out seeds. It also raises if the variable guards a seed for a global generator, and repeating the draws from that seed leads to the generator's present state. A variable that any code sets back is passed over, since the program may want common random numbers.

**The cost.** A task that already costs a worker also has the changed module parsed. With a guarded seed, the worker repeats up to 2**29 draws.

**What is left.** The source is only a guess. It misses a counter that the script or another module also names, a counter among the script's own globals, and a guarded seed that is computed or that other calls follow. To refuse every change would refuse every cache.

**The test.** Run `pytest tests -k "a_modules_sequence_does_not_start_again or may_start_a_sequence_again"`. The case that is left is `the script's counter`.
