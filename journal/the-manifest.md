# The pickle is the judge

## The problem

Each check of a call searched its arguments in its own way, to predict which handles and which code the pickle would have. Each search stopped somewhere else, and pools made none.
In `test_interface_matrix.py`, 53 of 306 cells were wrong with no error.

## The design

- The pickler fills a `Manifest` with the handles, functions and classes that it has written. The checks come after the pickling, and read that.
- Tasks, batches, reductions, new actors and the three pools all ask `puts.Call` what must travel with the call.
- A version of a global follows everything that a function keeps. The function's own globals and classes have their own versions, since the pickler reports them.
- A class is packed only if its pickle has no function that its detector lacks. A function's watch is given every function and class that its pickle has.
- In a worker, a call of joblib or Dask enters its globals in the same way as a task does.
- A task that is given a handle may return it. So a later call with any task's result is also sent the variables that have changed since that `put`. That is only a possibility, so it never raises.

## What was rejected

- **Pickling a stored value's definitions again at every call.** In a trial it turned the wrong cells into errors, where the manual promises values. It would also copy large globals at each call.
- **Refusing, in the worker, a stored value that the call has not accounted for.** Every function would then have to carry the times of all changes, and be sent again after each. That would restart what its tasks keep in its globals. It was not built.

## What is left

- A handle that reaches a task only by its pickled name, or from an actor's state, still has the globals of its `put`.
- So has one inside a task's result, if the changed variable shares an object with the value.
- The check of keys still searches the arguments, since the pickle also has the globals of their methods. It now goes through the reducers of whatever it cannot enter.
- The picklers still differ in their flags, and the Python layer has not shrunk.
