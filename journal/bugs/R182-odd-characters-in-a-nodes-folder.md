# R182: a colon or a bracket in a node's folder changes answers (open)

Found by a tester, in the review of db4d1e7c.

## How it showed

A node's `--dir` had a time in its name, as `run-20:15`. A task had the job's module, but its subprocess imported the node's old copy, and gave 0.01 for 0.05. With no copy there, it finds none.

PBS gives each job of an array a temporary folder such as `pbs.4711[3]`. On a node whose folder has such a name, a package's `glob.glob(os.path.dirname(__file__) + "/*.csv")` found nothing, and the task gave 0 for 42. Neither needs a fault, and neither warns.

It breaks M15, D23, M13.

## Cause

Files and lines are those of db4d1e7c.

Tasks see sent files under the node's own path (`Folder::code_path`, crates/node/src/folder.rs:90), whatever its characters. python/tenure/_code/importer.py:226 joins that path into `PYTHONPATH`, where a colon parts it. The pattern is the user's, but is right for every path on the driver.

## Proposed fix

Have a node refuse a folder, given or default, whose path has `:`, `*`, `?` or `[`, and say why. Or keep the code under a link with a plain name.

## Tests

In `tests/bugs/test_operations_fourth_review.py`:

- `test_a_tasks_subprocess_has_the_jobs_module_whatever_the_nodes_folder_is_called`
- `test_a_package_finds_its_data_whatever_the_nodes_folder_is_called`
