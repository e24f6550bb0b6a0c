# R182: a colon or a bracket in a node's folder changes answers (open)

Found by a tester, in the review of db4d1e7c.

## How it showed

A node's `--dir` had a time in its name, as `run-20:15`. A task had the job's module, but its subprocess imported the node's old copy, and gave 0.01 for 0.05. With no copy there, it finds none.

PBS gives each job of an array a temporary folder such as `pbs.4711[3]`. On a node whose folder has such a name, a package's `glob.glob(os.path.dirname(__file__) + "/*.csv")` found nothing, and the task gave 0 for 42. Neither needs a fault, and neither warns.

It breaks M15, D23, M13.

## Cause

Files and lines are those of db4d1e7c.

Tasks see sent files under the node's own path (`Folder::code_path`, crates/node/src/folder.rs:90), whatever its characters. python/tenure/_code/importer.py:226 joins that path into `PYTHONPATH`, where a colon parts it. The pattern is the user's, but is right for every path on the driver.

## Outcome

Fixed. A worker keeps no files under a path that has `:`, `*`, `?` or `[`, before or after its links are resolved. It uses the node's folder in memory, as in [R19](R19-an-archive-for-a-folder.md), and says so.
A link with a plain name would not do, since `Path(__file__).resolve()` and `os.getcwd()` see through it.

The cost: on such a node, jobs' files take memory. If they do not fit there, tasks move to another node, or fail with an error that asks for another `--dir`.

## Tests

In `tests/bugs/test_operations_fourth_review.py`:

- `test_a_tasks_subprocess_has_the_jobs_module_whatever_the_nodes_folder_is_called`
- `test_a_package_finds_its_data_whatever_the_nodes_folder_is_called`

## Review

The fix made a right program silently wrong. Containers mount `/dev/shm` with `noexec`, and a job's programs went there from a folder that allowed execution. A task that started one through a shell read no output, and gave `[]` for `["5"]`.

Mended: memory that is `noexec` never takes a program or a library, as before [R184](R184-folder-mounted-noexec.md). The cost: such a node runs no task of a job that has an executable file. They move, or fail with the error that asks for another `--dir`.

The test is `test_a_shell_runs_the_jobs_program_though_one_node_has_an_odd_folder_in_a_container`, in `tests/bugs/test_review_of_folders.py`.

## Review of the mend

It looked only at the files that were sent. A task that made a program beside its package, and started it through a shell, still gave `[]` for `["5"]`.

So the fix is reverted for a node whose memory is `noexec` or missing: it keeps files in its own folder, whatever the name. The bug is open there, and the mend's cost is gone. To refuse both places would fail every job on such a node.

The tests are `program_that_its_task_has_made` and `finds_its_data_in_an_odd_folder`, which is open, in `tests/bugs/test_review_of_graph_imports.py`.
