# Testing state against a real fork

## The problem

The check of state aimed to match "one process", which no test can run for parallel tasks. So each bug needed a program written for it, and the list of bugs did not shrink.
The new rule is that a task behaves as a fork of its caller, or raises. A test can run that.

## The test

`tests/support/fork_oracle/steps.py` has a few variables, and small callable objects that read and change them. `program.py` makes random calls out of those, and changes the
driver's variables in between. It makes each call once in a real fork and once on tenure. The same text serves as a module and as the top of the script, so both are covered.

| Interface | Reference |
|---|---|
| Tasks, with steps as arguments, `put` values and results, fetched or passed to a child | A fork for each call |
| Batches, joblib and Dask | A fork for each item or call |
| An `Executor(2)` and its `map` | A fork for each call if the variables are a module's. For the script's, [a fork for each worker](what-a-pools-call-leaves.md), which lasts. |
| Per-worker objects | A fork that builds the object anew |
| Actors | A fork at the creation, which lasts. A second one also gets the driver's later changes, and judges the calls whose arguments bring code. |
| An `Executor(1)` | One fork for all its calls |

A case also fails if fewer than half of its calls are right, so that raising cannot pass for agreement.

## What it found at b2aa64cc

These are the wrong answers with seed 1. All the other cases had none.

| Case | Wrong |
|---|---|
| Tasks, in the script | 31 of 150 |
| Batches, in the script | 26 of 40 |
| Batches, in a module | 14 of 40 |
| Per-worker objects, in the script | 14 of 60 |
| Actors, in the script | 10 of 80 |
| `Executor(2)`, in the script | 29 of 40 |

One step failed in every interface when its variables were in a module: an argument that holds the module's dict. That one bug hid the others, so it has a case of its own (draws-1).

## What it does not cover

It has eleven kinds of step, all written by the author of the test. It has no libraries' settings, threads, files or faults, and it runs on one CPU.

## What more steps found

A step that holds a view of a global array found that a per-worker object and an argument could hold two copies of one global, and that an array which only a value brings was read-only.
Seed 3 then found an append that outlasted its task in 2 of 700 calls, since a singleton's fill accepted it.

Eight more steps were tried once, in about 1,000 calls. They use a cached function, a memo with mutable entries, a default, a class's list, and a global that is a part of another. They found three more wrong answers.
A child missed its parent's change to a cached result, and now raises. An actor's argument missed the actor's change to a part of another global. Both have tests of their own.
The third is names-51, which is open, so those steps are not in the oracle yet. **A new kind of step has found more than new seeds have.**

## The long runs

| Commit | Seed | Outcome |
|---|---|---|
| ce5fba4c | 3 | It was stopped after 11 of its 18 cases, since the case of per-worker objects in the script had wrong answers. |
| 3aa02e2d | 3 | Of 20,004 calls, 19,332 were right and 672 raised. None differed silently, and no case was left out. |

`FORK_ORACLE_SEED` chooses the seed. The second run took 24 minutes on four shared cores.
