# A test of the fixes to lost attempts, drafts and open files

A tester who had not written the fixes for issue 77 read them, and ran small programs on them and on the release. That gave thirteen finds, remains-1 to remains-13, whose pages are in `journal/bugs`.
The first eleven are regressions. Five of those come from flushing and closing open files.
Ten were fixed while the test ran, and their tests then passed. Those later fixes, and their edits to tests, were not reviewed. remains-6, remains-10 and remains-13 were left open.

## What held

Tasks appended to files through five kinds of command that leave their group: `timeout`, `setsid`, both under `env -i`, and two double forks. A file was right if it had exactly the lines of the attempt that counted.

| Faults | Nodes' user | Wrong files |
|---|---|---|
| A pause or a freeze of 36 s, and twelve kills of workers, fork servers, node processes and whole nodes | Root | 0 of 600 |
| The same | Another user, whose only capabilities were for access to files | 0 of 600 |
| Two of four nodes unplugged for 38 s, so that 15 calls of actors and 5 tasks ran again | Root | 0 of 35 |

These loads were not run on the release. The first two runs as another user failed with `StateError`, because a module of the tests has a value that depends on the user. They were run again with that declared local.

- A finished task's daemon outlived `max_calls`, an executor and `shutdown`. A command that changed its soft limit on file locks, or ran under `su`, was still killed with its attempt.
- A restarted actor removed the draft of its dead node.
- A child that writes did not wait for ever when its parent had `backup=True` and a first attempt that hung.
- Set-ups could run commands, and use SQLite, `shelve`, temporary files and mapped files.

## The edits to existing tests

| Commit | Edit | Verdict |
|---|---|---|
| e6ce4cb6, d7b71ca3, 589c5610 | A rig gets new fields. | Nothing is loosened. |
| 692ef592 | A script moves to `support` unchanged, a test's body becomes a function, and marks go. | Nothing is loosened. |
| e13e6bec | Marks go, and a planted bug follows the new condition. | Nothing is loosened. The planted bug still kills the ordinary attempt. |
| 04c2f471 | Two assertions follow the draft's new place. One demands no draft where it demanded one. Two harmful acts are added. | It is as strict or stricter. |
| 851b4db0, 6f8e719c, 663b734e, f0d9c003, 496f4405 | Marks go, and cases or comments are added. | Nothing is loosened. |
| af29f97a | The test of a generator whose caller's node dies with no head now starts a head after 10 s, and loses its mark. | **It is looser.** The page of actors-13 gives the reason, but no expected failure shows that the actor stays stuck while there is no head. |
| 22e8fb80 | `acceptance/kept_results.py` no longer fails on its goal for chains, and the tests that results do not wait for a slow link now demand that they wait. | **It is looser on speed**, which is the fix's cost, and stricter on loss. |
| 22e8fb80 | The test of nodes that die in turn is deleted. Simulator cases and the tests of dropped inputs get a small driver instead of a slow link. The simulator's judge counts keepers by new messages, and also checks copies at rest. | The workloads changed, since a slow link no longer sends copies elsewhere. The assertions on loss are kept, and deaths in turn are still simulated. With their old link, both tests of dropped inputs time out, as 288 MiB need about 200 s on it. The change to the judge was only read. |

For 663b734e, f0d9c003, 496f4405, af29f97a and 22e8fb80, which belong to other issues, only the parts that remove or change lines were read.

## Leads

- After a plain cancel, the solver of `bash -c "timeout 20 solver"` runs on, and a forced cancel afterwards does not end it. The release does the same. It could write beside a task that is submitted again.
- An actor's gzip file is empty if the actor is alive at `shutdown`, and whole if its handle is dropped first. The release does the same.
- `ulimit -x unlimited` now fails in a task's shell.
- `no_new_privs` should stop `mail`, `crontab` and `fusermount` as well as `sudo`, and a task should no longer be able to write to `/dev/tty`. Neither was run.
