# W182: tasks get a variable that the script meant for itself (partly open)

## How it showed

In the review of [W169](W169-surroundings-of-the-driver.md). Each of these was right before that fix:

- The script sets a variable to a folder on its own machine. Tasks had used a default, and now look for that folder.
- The script itself notes in a variable that a set-up has run, and a function that tasks call skips it for that reason. So it is if the set-up is a function of the script's that is only in an argument.
- The script sets a new value before each call, and no task reads it. 20 calls took 20 workers and 5 s, where they had taken one worker and 1 s.

## Cause

Nothing tells these from `os.environ["SCENARIO"] = "up"`, which tasks must see.

## Fix

A function that tests a variable and then assigns it a constant has marked a set-up (`_set_ups.py`). The variable travels as before, but in a worker that one test finds it
missing until the function has run there. That mends a set-up in an argument, and a library's that a parent has run. A function that is still running has marked nothing, since it may be telling its children not to nest.

Three more changes were built, run and taken out. Each turned a right answer into a wrong one, with no error:

| What was built | What it broke |
|---|---|
| Send only the variables that the tasks' code names. That would keep secrets in the driver. | A task ignored `TZ`, and missed a variable whose name a module puts together. Native code and subprocesses name none, and that is how libraries usually find credentials. |
| Send all, but let only the named ones select a worker. Three values then took one worker. | A module kept the first value of such a variable in a closure, which the driver had reset. The second task had the first one's rate. |
| Leave a path behind if the node lacks it. | A task took its default file for the scenario's, where it now fails to open that. |

No rule can mend a mark that the script sets itself. `os.environ["READY"] = "yes"` after a set-up and `os.environ["CURVE"] = "stress"` are the same statement, and a task
may test either in the same way. One must be hidden and the other must not.

We kept W169's fix, since a scenario that tasks miss is a wrong number with no error in a more common program. Give the nodes their own value, or set it in `env_vars`.
Keep a secret that only the driver needs out of the environment, or set it before the script starts. What the driver has inherited is never sent.

## Tests

In `tests/test_drivers_surroundings.py`, "the script's in an argument" and "a library's set-up that its parent has run". The `W182` cases there are expected to fail.
In `tests/test_one_process.py`, "a set-up in an argument runs once", with "whose method sets a variable" and "still running" as guards.

## Cost

By reasoning: in a worker that has such a set-up still to run, each lookup of a variable takes one more call.
