# W10: a new pool ignored `os.chdir` and `os.environ`

## How it showed

A script that moved to each day's folder and made an Executor there read the first day's file every time.

## Cause

Workers got the driver's directory once, at `init`, and none of the variables that the script had set.

## Fix

At its first call a pool notes what the program has changed (`_surroundings.py`): the directory since `init`, and the variables since the process
began. Its workers apply that before anything else. joblib and Dask without an initializer use a group of workers that is named by a hash of those
changes, so they stay warm while nothing changes, and ordinary tasks are not affected. A folder inside `working_dir` means the node's copy of it. If
a node lacks any other, the call raises. The variables that the driver inherited from its shell still stay behind, since many describe its machine.

## Tests

`directory_that_the_script_has_moved_to` in `tests/bugs`. In `tests/test_pools.py`: two compared programs, `directory_that_a_node_lacks` and
`folder_of_the_working_dir`.

## Cost

Reasoned: variables that the script or its libraries set now travel to pools' workers. joblib and Dask then have other workers than the job's
ordinary tasks, and start new ones after each change. A program that moves to a folder that nodes lack now fails even if it reads nothing there.

## Review

An independent search. Other state that a fork inherits. The decimal context, `np.seterr` and warning filters were ignored (W10b, W10c). NumPy's global generator is left to differ between workers, as under `spawn`.
