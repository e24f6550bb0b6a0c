# W6: loading a value overwrote classes

## How it showed

`get` put an old attribute back in the driver's own class, and cut its methods off from the script's globals. On a
worker, a base run priced with the rate of the stressed run before it.

## Cause

A process has one copy of each class that is pickled by value, and cloudpickle sets its attributes at every load. A
cached function is not loaded again, so it saw whatever had been loaded last. Each load also made a class and discarded
it, which a base's `__init_subclass__` would register in place of the real one.

## Fix

`_classes.py` decides when a pickle sets attributes, and makes no class that exists already. Outside a task, only the
first load of a class sets them. A task starts with those of its own arguments, or else with the newest of those in its
function and its inputs, by a counter that travels with them. Attributes that others added are deleted. Once the task
has started, reading changes no class that it has. A cached function keeps its classes' attributes, and puts them back
for each of its tasks (`_loaded.py`). The copy of a class now has the original's `__slots__`: without them, a
script's `dataclass(slots=True)` that a task returned could not be read.

Letting the function always win was tried first. A loop that changed an attribute and then `put` an instance got the
first value each time, which had been right before.

## Tests

`test_reading_a_result_leaves_the_drivers_class_as_it_is` and `test_task_sees_the_class_attributes_that_were_sent_with_it`.
In `tests/test_one_process.py`, "class attributes are those of the call", "reading changes no class" and "a task's own
class outlasts what it reads".

## Cost

The pickle of such a class names other functions, and a template's code has a new field. Each task makes six more calls
into Python. They take about 2 µs of CPU, measured by themselves.
What a task assigns to a class no longer reaches the driver with its result.

## Review

An independent search tried slots, attrs, generics, flags, metaclasses, abstract classes and a script's scikit-learn
estimator, with a node killed. It found W18, W19, W26 and W27, which are fixed.
