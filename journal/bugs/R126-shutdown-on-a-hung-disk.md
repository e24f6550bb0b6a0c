# R126: `shutdown` and a drain never end on a disk that hangs (open)

A hang. Found by a tester, in the review of fb957a63.

## How it showed

A driver's temporary folder was on a frozen file system, and its store had written nothing there. `tenure.shutdown()` did not return until the thaw.
A node on such a folder logged "drained" 0.1 s after `SIGTERM`. After 30 s it logged "stopping before it has drained", and after 45 s it had still not exited.

## Cause

`RunningNode::stop` (`crates/node/src/running.rs`) joins the node's thread with no limit, and that thread removes the folder before it says that it has stopped (`drop(folder)`, and `folder.rs:181`).

## Fix

The folder is removed on a thread of its own, and the node waits 15 s for that. So `shutdown` returns.

The kernel does not let a process end while one of its threads waits for a frozen file system. So that thread first has `touch` write to the folder, and waits for that child, which does not keep it from ending (known-48).
That costs one short process at each shutdown. `test_a_driver_exits_while_its_disk_hangs` shows it.

## Still open

A process still cannot end if its store was using the disk as that hung, or if the disk hangs just after `touch` has returned. Every read and write would have to be made by another process.

## Tests

`test_shutdown_returns_while_the_drivers_disk_hangs`, in `tests/bugs/test_core_under_faults.py`.
