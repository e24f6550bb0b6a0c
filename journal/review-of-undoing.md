# A second reading of the undoing of a task's changes

The findings are model-labelled.

## The tests that changed

None became looser without a reason in the design. Six tests that counted calls in one of the script's globals now declare it `local`, as the rule asks. Several lost a remedy, which makes them stricter.
The `defaults` case of `a_task_that_only_uses_an_object_costs_no_worker` now changes the umask to cost a worker, since its old change is undone.

## The proofs

| Proof | Verdict |
|---|---|
| known-26 | It stands for native state. For a library in Python it rests on known-37's argument, and it does not cover the other limits that share this id. |
| known-25, the native part | It stands. A new process for each task would be right, so it is an argument from cost, but no per-worker object could exist then. |
| known-37 | It stands. |
| A cache whose key omits something | It stands for native settings and files. It is refuted for a change that the ledger sees: the runtime knows both that the task has used a cache and that it has changed something. |

## Trying to break it

42 small programs were compared with forks, each in a module and in the script, as four tasks and as one part of a batch. 26 agreed everywhere, and one could not be pickled from the script.

| Programs | Tasks give | At b2aa64cc | Row |
|---|---|---|---|
| A cached function or a memo sets up a library, and the task has also appended to a log. The entry is dropped, so the set-up runs again. | 1, 2, 3, 4 for 1, 1, 1, 1 | Right | draws-2 |
| A set-up runs once because of a count, a list of pending steps, or a function that replaces itself. The undo makes it run again. | The same | Right | draws-2 |
| A task registers a class with `singledispatch`, and then calls the function. | The registration stays | Right in a module | draws-3 |
| A task makes an array read-only, or defines a subclass. | The change stays | Wrong too | draws-3 |
| Six programs in which a task changes a variable and then finds a cached value, or in which 1 and 1.0 are one key | A stale value, as a plain loop has | Not all were run | The limit on caches |
| One of the script's globals is the `vars` of another | They come apart, as in any pickle | Wrong too | The limit on copies |

The first two rows matter most, since a plain loop is right there. Their tests are in `tests/state/test_what_an_undo_misses.py`.

## The long run of the fork oracle

It ran 18,836 calls. The case of tasks in the script had five wrong answers, which a later run of its first 1,100 calls no longer showed, and two calls that did not end in 120 s.
Those were refused after their child had run. Each retry was then given the worker that its own child had just used. b2aa64cc does the same.
