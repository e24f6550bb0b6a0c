# W11: stale code ran in silence

## How it showed

A task ran other code than its driver had, with no error and no warning, in six ways.

## Cause, and fix

| Way | Cause | Fix |
|---|---|---|
| A second reload | The first warning for a package was its last. | Each new difference is reported, of data files too. |
| A preloaded package was reinstalled | Only its version number was compared. | A new worker compares the status of each `RECORD`, and of the file of every module that the fork server has loaded, NumPy's and `sitecustomize`'s included. If one has changed, it starts a new interpreter. |
| A module in `working_dir` was ignored, written late, or had no `__init__.py` | Workers were never told its name, so they took the node's. | The driver names every local module. One with no parcel comes from the copy of `working_dir`, or its import fails and says why. |
| A subprocess imported the node's old checkout | The task started in it, since it had the driver's path. | A task never starts in a folder with Python code that is not the driver's very own. |
| Ctrl-C in the first call | Modules were marked as seen before they were offered. | Each step notes its work only once that is done. |
| The node imported the module at startup | It stayed in `sys.modules`. | A new worker asks whether its job has its own of any such module. If so it forgets that one, and the pure Python ones that may refer to it. If the driver gets such a module only later, its next call raises. |

## Tests

The six that showed it: `reload_is_reported`, `preloaded_package_that_was_reinstalled`, `module_in_the_working_dir`,
`nodes_old_checkout`, `ctrl_c_in_the_first_call` and `imports_at_startup`. Their neighbours are in
`tests/bugs/test_shipped_code.py`.

## Cost

Reasoned, not measured: a worker's start takes one more round trip to its driver, and one `stat` for each loaded module.

A job that relied on a checkout on each machine, and opened its files by relative paths, now gets a `FileNotFoundError`,
and relative paths that it writes lead to the node's directory. It needs `working_dir`, or absolute paths. The same goes for a
shared file system that `_code/folders.py` does not know.

The answer to `module/NAME` has a new format.

## Review

An independent search read the change, and tried paths into a node's checkout. It found W23 and W20, which are fixed as far as their files say.
