# W182: tasks get a variable that the script meant for itself (open)

## How it showed

In the review of [W169](W169-surroundings-of-the-driver.md). Each of these was right before that fix:

- The script sets a variable to a folder on its own machine. Tasks had used a default, and now look for that folder.
- The script itself notes in a variable that a set-up has run, and a function that tasks call skips it for that reason. So it is if the set-up is a function of the script's that is only in an argument.
- The script sets a new value before each call, and no task reads it. 20 calls took 20 workers and 5 s, where they had taken one worker and 1 s.

## Cause

Nothing tells these from `os.environ["SCENARIO"] = "up"`, which tasks must see.

## Fix

None. Five changes were built, run and taken out. Each turned a right answer into a wrong one, with no error:

| What was built | What it broke |
|---|---|
| Where a function tests a variable and then assigns it a constant, let that test find it missing in a worker. That mended a set-up in an argument, and a library's that a parent had run. | A method that empties a report once, and marks that for other processes, emptied it again. See the review. |
| Send only the variables that the tasks' code names. That would keep secrets in the driver. | A task ignored `TZ`, and missed a variable whose name a module puts together. Native code and subprocesses name none, and that is how libraries usually find credentials. |
| Send all, but let only the named ones select a worker. Three values then took one worker. | A module kept the first value of such a variable in a closure, which the driver had reset. The second task had the first one's rate. |
| Leave a path behind if the node lacks it. | A task took its default file for the scenario's, where it now fails to open that. |
| Keep a variable whose name looks like a secret's in the driver, and let a worker ask for it when Python reads it or starts a process. `W182-secret` passed, and so did a subprocess. | Native code's `getenv("PGPASSWORD")` found nothing, and the task went on with its default. A worker cannot see that read. |

No rule can mend a mark that the script sets itself. `os.environ["READY"] = "yes"` after a set-up and `os.environ["CURVE"] = "stress"` are the same statement, and a task
may test either in the same way. One must be hidden and the other must not. The same goes for a path, and for a secret or a count, which native code may read unseen. We know of no fix that is left to try.

We kept W169's fix, since a scenario that tasks miss is a wrong number with no error in a more common program. Give the nodes their own value, or set it in `env_vars`.
Keep a secret that only the driver needs out of the environment, or set it before the script starts. What the driver has inherited is never sent.

## Tests

The `W182` cases in `tests/test_drivers_surroundings.py` are expected to fail.
In `tests/test_one_process.py`, "does not empty a file again", "whose method sets a variable" and "still running" are guards for a later attempt.

## Cost

None.

## Review

The first change in the table was undone here. A program often keeps such a mark in the environment just so that other processes skip the work, and nothing tells that from a set-up
which each process needs. The driver's rows were lost from the report. A method that assigned its parameter, and also compared the variable with a constant, replaced the
caller's scenario with another. Both programs had been right. A skipped set-up is not clearly worse, nor more likely.

## Outcome

Tried. Besides the five attempts above, the rule was deleted, so that no variable of the driver's travelled. All five `W182` cases passed.
But every task then had the base scenario, with no error ("each value, also in a child and a subprocess"). So the rule stays.
