# operator-17, operator-23 (known-40) and known-41: the secret was published, readable or weak

## How it showed

A tester of a machine's other users found this. Submitting a script from the home folder stored the token. A token that all could read, or a weak one, was accepted.

## Cause

Nothing looked.

## Fix

Every archive leaves out the token file and its copies, and refuses another file that has the secret. A secret in a compressed or encoded file is not seen. A token file that all can read is refused, and a head or node refuses a weak secret.

## Tests

See `test_submitting_a_script_from_the_home_folder_does_not_publish_the_secret`, `test_a_token_that_others_can_read_is_refused`, and `tests/security/test_secret_in_folders.py`.
