# W39: the methods of another task's result have their own copy of the script's globals (partly open)

## How it showed

As [W18](W18-globals-of-arguments.md), if the instance is the result of another task.

## Cause

That task's copy of the globals travels with the class.

## Fix

The usual case now raises (`Script.confirm` in `_arguments.py`). When a task returns, it fails if its code changes a global, names a result's method
that reads that global, and the two copies differ. What the method changes itself, such as a cache, does not count.

It does not see a change that the task has taken back, a function that is itself the result, an operator such as `+`, or a method under a decorator that has no
code of the script's. To see those, each read of a global would have to be watched.

We also built a fix that gave the right value, and undid it. A worker took fingerprints of the script's globals as it loaded a function. If they were unchanged
when a task returned, the functions in its result shared the globals of the task that read it, as those of an argument do.

That mended the example, and kept a global that the maker had changed. But it broke this program, which is right today:

```python
class Bond:
    def __init__(self):
        self.market = MARKET

    def stressed(self):
        self.market["rate"] = 0.25
        return 100 / (1 + MARKET["rate"])


get(remote(lambda bond: MARKET and bond.stressed()).remote(remote(lambda: Bond()).remote()))
```

It gave 100 in place of 80, because the instance kept the maker's dict while its method got the reader's. To be right, every reference
in a result to any part of a global would have to be found and redirected. Pass the state as an argument, or put it in a module with the class.

## Changes in place

As a task starts, the methods of its inputs are now given its own object for each global that its code may change (`Script.share`). Their copy must equal the task's, as it is or as it was sent.
And nothing else may refer to any part of that copy, which reference counts show. So the program above keeps its copy. A change in place is then seen, even through an operator or if it is taken back,
and a cache is no longer refused.

An assignment to the global itself is still not seen, since a function cannot be given another namespace. Nor is a handle that the task reads itself. The refusal stays for those.

## Tests

`the_method_of_a_tasks_input_sees` in `tests/test_script_pickles.py`, and the three cases after "a result's method sees a change" in `tests/test_one_process.py`.
The `W39-` cases there, one for each that the README names, are expected to fail.
`test_a_known_difference_from_one_process_is_gone[W39]` sets the value back, and is expected to fail.
`a_results_method_has_missed_its_change` has three programs that must raise, and six that must not.

## Cost

A task is also refused if it calls the method only before its change, or if it does not run the code that makes the change and the maker did.
A task that gets a result of the script's classes looks through their methods, and takes fingerprints of the globals in question, as it starts and as it returns.

## Review of the refusal

A task was refused for setting `MARKET["seed"]` while the method read only `MARKET["rate"]`, and likewise with attributes. Only the entries that a method names are now compared,
if it uses the global in no other way. The test is "another entry than a result's method reads". A scikit-learn estimator, a class's counter and a new column in a global frame were not refused.

Two programs that were right are still refused. In one the task fills a cache that the method only consults with `get`. In the other it calls `statistics.mean`, and the result
has an unused method `mean` that reads what the task has changed. The error says what to do.

The old program of the case `W39` is the first in `a_results_method_has_missed_its_change`. It raises, and does not give the value of one process.

A second review narrowed the names that count as calls to attributes of anything but a module, so `statistics.mean` and the built-in `sum` are no longer refused.
`array.mean()` still is if the global is not shared (`W39-name`). The refusal stays, since the old answer was silently wrong.

## Review of the later fix

Scenarios that change a dict and take it back were right, as was a list that both the task and a method change. No program was found that the sharing makes wrong.

## Outcome

Tried. The script's functions in every result were given the globals of the task that reads it. All eight `W39` cases passed. But the program above was silently wrong again
("a part of the global that the result has too" in `tests/test_script_pickles.py`). It is right today, so this was not kept.
