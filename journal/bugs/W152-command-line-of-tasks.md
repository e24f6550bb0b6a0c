# W152: a module that reads the command line used its defaults in a task

## How it showed

A module took its shock from `sys.argv` as it was imported. The driver had the right one, and ordinary tasks had the default, with no
error.

## Cause

[W52](W52-command-line.md) gave the command line only to pools' workers.

## Fix

A job's workers start with the command line that the driver had at `init`, if it has arguments (`_setup.py`). Pools send it only if it
has changed since.

## Tests

`reads_the_command_line_has_the_scripts` in `tests/test_one_process.py`. A module that exits for want of arguments is now imported, so
`runs_where_its_module_cannot_be_imported` has a third case, which still exits.

## Cost

The arguments travel with every function, and reach the nodes in every job. A module that acts on them as it is imported, such as by
opening a file that they name, now does so in workers too. joblib and Dask share the job's workers again.

## What is left

A module that removes its arguments from `sys.argv` before `init` does not find them in a worker. Test: `removes_its_arguments`.
