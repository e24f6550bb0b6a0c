# operator-16, operator-19 and system-9: other users could read a job's files

## How it showed

Testers of a machine's other users found this. Logs, folders, values, packages, and a private file that a script had linked to could all be read.

## Cause

Python's writers took the umask and the shared temporary folder, and followed links.

## Fix

`_storage/access.py` decides every mode: private, unless the folder above is set up for a group. uv gets a private temporary folder. Links are not saved.

## Tests

See `test_another_user_cannot_read_a_jobs_output_code_or_values`, `test_another_user_cannot_read_a_jobs_packages`, `test_a_private_file_that_a_submitted_script_links_to_is_not_copied`, and `tests/security/test_stored_modes.py`.
