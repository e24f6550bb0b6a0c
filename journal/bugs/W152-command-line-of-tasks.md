# W152: a module that reads the command line used its defaults in a task (open)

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

## The command line of each import

A module that removed its arguments before `init` did not find them in a worker, and one saw arguments that the script had added after its import. The driver now notes
the command line as each import begins, and a worker's import has that one (`_command_line.py`). A module that was imported before tenure has the interpreter's own, if its source
removes any. The tests are `removes_its_arguments`, `added_after_its_import`, `inner_import_has_left` and `arguments_that_it_removed`.

It costs one more request to the driver in each task that imports one of the job's modules, with the new key `command_lines`.

## What is left

A module cannot be imported if it reads a file that an argument names and only the driver has. Its tasks fail, even those that do
not use what it read. That was right before the fix. Test: `only_the_driver_has_the_file`.

Nothing was built for it. The import needs either that file or other input. Other input is the default that W152 was about, and a comparison of variables misses
one in a closure ([W40](W40-files-that-seem-absent.md)). And no file is sent unasked, since it may be a secret, as with `--key-file`.

## Review

The fix made workers empty the driver's output file: see [W155](W155-file-that-an-argument-names.md). It also caused the case
that is left. It is kept, since a default in place of a parameter is a wrong number with no error, in a far more common program.

With 50,000 arguments (1.8 MB), 500 tasks of 500 different functions took 7.7 s, where they had taken 0.4 s. A `spawn` pool in a task and
arguments that are not UTF-8 did no harm. By reading, the arguments go only where the job's `env_vars` go.

The command line of each import was read by somebody else, and its tests fail without it. No program was found that it breaks, but few were tried.

## Second review

A module took its arguments out of `sys.argv` after `init`. Tasks were right, but a pool's worker had the shortened command line, and so the defaults, as it had before the fix.
The driver now offers the imports' lines whenever its own has changed (`arguments_that_it_took_after_init`). Reloads, a task's own `sys.argv` and arguments beside a move were right.

## Later reviews

A script set `sys.argv` for each scenario, reloaded the module or imported it afresh, and made a pool. Every pool had the first scenario's arguments, with no error, and had been right before the fix.
The lines were offered only when the number of modules had changed. They now are after any search for a module (`reloaded_for_each_command_line`). For tasks, see [W304](W304-reload-with-other-input.md).
Six other programs that changed `sys.argv` after `init` were right.

A fourth review kept that mend, after eleven programs with reloads. Three wrong ones are right, and two right ones are wrong (W304): a module that keeps an argument over a reload, and a pool that began before the reload
and imports the module after it. A pool for each scenario is likelier than either. A call that follows a failed import took the driver 1.1 ms, against 0.5 ms, with 300 modules on a busy machine.
