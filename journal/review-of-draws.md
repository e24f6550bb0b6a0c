# A second reading of the work on random numbers and imports

The labels here are model-labelled.

## The tests that changed

I read every change to an existing test in 28a4e74d, c05327c4 and a9acedd2. Each follows from rule 1a, 4, 7 or 8, and most are stricter, since the first draw must now raise.

One is looser. In `test_a_task_draws_from_the_drivers_new_seed`, the first call may now be refused, and the report already allowed a refusal. So a case that draws can pass with no value compared.
`test_tasks_may_seed_the_scripts_generator_or_be_sent_it` checks those values under `send`.

## The proof of quants-3

I could not refute it. With `send`, each task has the generator as it is at the call, which is what a fork has. A job that wants common numbers and one that wants independent numbers then send the same bytes.

## Programs

I ran 21 programs on real processes. They drew in children, threads, batches, an `Executor`, joblib, actors, per-worker objects and SciPy, and took seeds from a list, a deque, a length and a seed sequence.

| Find | Outcome |
|---|---|
| A seeded generator is a global or a class attribute of the code in another task's *result*. Six tasks drew the same number, with no error (two programs). | Mended. Every variable that a value brings is now searched as it is taken. |
| A generator that is written by hand, as `STATE[0] = STATE[0] * 48271 % 2147483647`, gives each task the same number. | It equals a fork, so it is no bug by the model. A plain loop gives other numbers, so the manual should say so. |

The other 18 gave distinct numbers, or raised with the variable's name.
