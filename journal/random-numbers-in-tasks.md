# Random numbers in tasks

## The problem

Every worker starts a seeded generator alike. b2aa64cc let one worker's tasks draw from it, and had the driver count the others. So a program passed on one CPU and raised on two.
To tell whether two generators had one seed, it replayed millions of draws, and it read sources for counters of seeds. Five wrong answers were still open (quants-1 to quants-4, values-26).
A task that drew from an unseeded global generator could not be rebuilt.

## What was built

**Each task has its own stream**, seeded from its lineage. The lineage is a hash of the driver's random id, so it has the launch's entropy already.

| Way to seed both global generators | Time for each task, on a busy machine |
|---|---|
| `random.seed` and `numpy.random.seed` | 5.0 + 11.3 µs, where an empty task takes about 22 |
| Filling the 624 words from Rust with SplitMix64 (chosen) | 1.3 µs for each, and nothing for NumPy's until it is imported |
| Changing only a few words | Not built. A twister's first outputs depend on words far apart, so tasks would share them. |
| Seeding at the first draw | Not possible, since `random.random` is a native method with no hook. |

A batch checks natively after each item whether a generator has moved, and only then starts new streams. They depend on the item's index, so a rebuild repeats them if a part is split
differently. That fails if only some items draw: the first of those has the stream of an earlier index. Such a rebuild raises, as it always did.

Two kinds of call get the system's entropy instead. A restarted actor would repeat numbers that it had handed out, and so would the tasks that it submits, which therefore get no lineage from it. A task with `retry_exceptions` would meet the same random error at each attempt.
A task whose worker dies at random does meet it again. Seeding from the count of attempts would mend that, but the recipe would have to keep the count.

**The first task that draws from a shared, seeded generator raises.** A worker may hold a module that this task does not use. A refusal in a used worker is always tried again in a
fresh one, so the verdict is that of a fresh worker. That cost no new code.

Three callers may draw, if no other has drawn from the same state: an actor, a builder, and a task whose own closure has the generator. The driver keeps one dict for that.
The closure was not in the plan. It was added since a function that is made for one seed and called once is an ordinary program.

## Counters and flags

The plan was that any grown integer or raised flag counts once a task has seeded anything. That refuses a task which seeds from its arguments and also counts calls or sets up a log.

| Option | Outcome |
|---|---|
| Any grown integer or raised flag | Not built. By reading, it refuses all eight cases of `test_a_task_may_seed_from_its_arguments_and_also_count_log_and_cache`. |
| Exempt a seed that equals an argument | Not built. It misses `1000 + scenario`. |
| Run the task again and compare its seeds | Not built. It is exact, but it repeats side effects and doubles the time. |
| Note the stack at each seed, and follow the seed's names through the bytecode (chosen) | It passes those eight cases, and catches seven shapes of counter, in a module and in the script. It takes 275 lines. |

It is a guess that only raises. Where it misses, the tasks have the numbers of forks. It misses a counter that any function sets back, a seed for PyTorch or another library, and a generator
made on first use by a function that has a parameter of the task's in its call.

So the source did not shrink: 1,561 lines were added and 1,426 deleted.

## Wrong guesses

- The worker's own program is called `__main__` too. Its frames were taken for the script's, so no seed seemed to come from an argument.
- Generators were first set back before the result was pickled. A task that returned a generator which it had seeded would have returned the import's.
- A generator counted as unseeded if its seed sequence came from the system. But `jumped` returns such a one, and two copies of one generator each got a stream of their own, which silently
  ended their common random numbers. The state must now match the seed sequence, copies get one stream, and a generator whose seed sequence the program holds is left alone.
- An import that a worker repeats after a set-up may have come before it in the caller. Its seed then replaced the set-up's. Seeds now carry the caller's times.

## quants-3 cannot be mended

Take a module with `rng = default_rng(1)`, a declaration `send("model.rng")`, and three tasks that each draw once. One author prices three bumped curves, and needs the same paths
in each, or the differences are noise. Another wants three independent samples. The programs, the arguments and the states are equal, and the right answers are not.
Without the declaration both raise. With it, the program has said which one it is, so to raise or to vary the numbers would leave the first author no way to say so.

## Tests that changed

No test was removed, and each keeps its program.

| Tests | Change, and reason |
|---|---|
| `one_workers_tasks_may_draw`, `one_task_may_draw_from_a_seeded_generator`, `programs_that_have_the_numbers_of_one_process_are_not_refused`, `only_a_set_up_that_seeds`, `one_generator_or_actor_may_go_on`, `a_task_draws_from_the_drivers_new_seed` | They pinned the one worker that could draw. The first draw now raises, and `send` gives the fork's value. Most have new names. |
| Five sound cases of `may_start_a_sequence_again`, and `common_random_numbers[one for each scenario]` | They must raise, name the variable, and give the old values after `send`. |
| Five desk programs, five programs of `test_one_process.py`, three of the pools, two tests in `test_libraries.py`, and one each in `test_closures_and_classes.py`, `test_python_versions.py`, `test_checks_of_built_objects.py` and `test_what_actors_keep.py` | They draw from a shared generator or counter, so they have its remedy. |
| `graphs_that_would_repeat_each_others_draws_are_refused`, `generator_of_a_fitted_model` | The first has the new message. The second repeated its draws silently, and now does so only after `send`. |
| The remedies of the tests with an unseeded generator in a module | They need none now. |
| `a_second_copy_of_the_scripts_generator_is_not_drawn_from` | Stricter: the first call must raise. |
