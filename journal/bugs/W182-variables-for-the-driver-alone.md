# W182: tasks get a variable that the script meant for itself (open)

## How it showed

In the review of [W169](W169-surroundings-of-the-driver.md). Each of these was right before that fix:

- The script sets a variable to a folder on its own machine. Tasks had used a default, and now look for that folder.
- The script itself notes in a variable that a set-up has run, and a function that tasks call skips it for that reason. So it is if the set-up is a function of the script's that is only in an argument.
- The script sets a new value before each call, and no task reads it. 20 calls took 20 workers and 5 s, where they had taken one worker and 1 s.

## Cause

Nothing tells these from `os.environ["SCENARIO"] = "up"`, which tasks must see.

## Fix

None. We kept W169's fix, since a scenario that tasks miss is a wrong number with no error in a more common program. Give the nodes their own value, or set it in `env_vars`.

## Tests

The `W182` cases in `tests/test_drivers_surroundings.py` are expected to fail.

## Cost

None.
