# operator-15 and operator-18: a submitted job took another user's code

## How it showed

A tester of a machine's other users found this. A `/tmp/uv.toml` chose the job's packages, and a script imported a planted module.

## Cause

Scripts ran below the temporary folder, and uv reads settings from every folder above.

## Fix

Scripts run beside the node's protected code. uv is told which folder to take its settings from, and a stranger's in a shared folder do not count. Moving the scripts alone would have left any driver that starts below `/tmp` open.

## Tests

See `test_another_users_uv_toml_does_not_choose_a_submitted_jobs_packages` and `test_a_submitted_script_imports_nothing_from_a_folder_that_has_replaced_its_own`.
