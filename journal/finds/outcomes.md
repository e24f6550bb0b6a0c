# Trying to break the fixes to submitted jobs, pruning and storage

A tester who wrote none of them read the fixes for issues 73 and 74 at 496f4405, and tried them on real heads, nodes and drivers. The cases also ran on 0.2.0.
The tests are in `tests/operations/test_aftermath_of_jobs.py`.

| Find | Kind (model-labelled) | In 0.2.0 |
|---|---|---|
| [outcome-1](../bugs/outcome-1-pruned-job-runs-for-good.md): A job that is pruned just after its end counts as running for good | other promise | No |
| [outcome-2](../bugs/outcome-2-result-in-a-scratch-files-place.md): A result that takes the place of a scratch file is lost | lost data | No |
| [outcome-3](../bugs/outcome-3-deleted-file-is-kept.md): A file that a failing script has deleted stays among its files | wrong answer | No |
| [outcome-4](../bugs/outcome-4-logs-omit-lines-silently.md): With a history, `tenure logs` leaves lines out and says nothing | wrong answer | No |
| [outcome-5](../bugs/outcome-5-race-for-a-shared-folder.md): Writers that make the same new folder in a group's storage can fail | crash or hang | No |
| [outcome-6](../bugs/outcome-6-run-of-a-failed-subprocess.md): A script's success deletes the checkpoints of a subprocess that failed | lost data | Yes |
| [outcome-7](../bugs/outcome-7-following-a-pruned-job.md): `tenure logs -f` takes a pruned job for an outage | crash or hang | Yes |
| [outcome-8](../bugs/outcome-8-another-path-to-a-run.md): `tenure wait NAME --run LINK` finds no job | other promise | No |

## What held

Each of these ran once.

- A history of 0.2.0 gave its jobs, logs and outcomes after an upgrade. `wait` took up a job that 0.2.0 had left unfinished, and it used its checkpoint. Pruning left only the scripts' files.
- A job started afresh after its run was pruned, also with a `resume` address inside its folder.
- A report reached a shared folder through a link, also an empty one, and `tenure.output` wrote through a link to a file.
- On MinIO, dropping a scratch file with `*` or `?versionId=` in its name spared the result.
- A subprocess that was killed by its own name kept its run, though the script succeeded.
- A driver that was not submitted ran beside files that had the secret and that it did not need.
- After the history's folder was deleted, `jobs --past` said so, and a job could be submitted.

One try failed by the tester's own mistake: it expected `logs -f` to take up a job whose nodes had all died, which only `wait` does.
The first try of outcome-5 with drivers, on short paths, did not meet the race.

## Edits to existing tests

| Commit | Edit | Verdict |
|---|---|---|
| 42ee6126 | It deletes entries of `OPEN_CASES` and `EXPECTED_ERRORS` in 17 files. | Stricter. No test's body has changed. |
| 9d85ff0c | `test_explain.py` expects "no such on node" where it had "no such curve". | As strict. It follows the documented change to an error's first line, and fails if the second is shown. |
| 9d85ff0c | `test_stored_modes.py` gives a umask of 0 only to the head and the node. | The assertions are the same. The first head and `submit` now have the caller's umask, so a file of theirs with a default mode shows under 022, but would not under 077. That is a slight narrowing of a test that is new in e12448fb. |
| 9d85ff0c, e12448fb, 51e9a0f6 | They add tests to `test_submissions.py`, `test_storage.py`, `test_history_after_takeovers.py` and `test_jobs_by_name.py`. | Nothing is loosened. |
| 4fa82f5d, 51e702ff | They record `crates/link/tests/protocol.txt` again. | Nothing is loosened. The changed lines are those of the changed messages, and the handshake has the file's checksum. |

The commits 48f048e7, 4ecc7ae4, 9fc8d58d, 84d9fb62 and c80a1b34 touch no test file. None of these commits touches a judge in `check/` or `acceptance/`.

## Leads

- Dropped scratch files leave their empty folders in the run: 2,399 entries after a script had made and removed 3,000 folders.
- A run may keep a failed job's scratch files beyond the 100 MiB, since that limit counts only the files that still exist.
- Only root's part in shared folders was run. Several users, uv's settings, a deposed head, and timeouts of S3 were read and not tried.
