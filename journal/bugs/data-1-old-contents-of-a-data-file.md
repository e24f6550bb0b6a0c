# data-1: A task once read a data file's old contents

Found by a developer, in one run of a test on a busy machine.

**How it showed.** The task returned 2 after the driver had written 50.

**Cause.** That run cannot be repeated. A reading of the whole path found that a driver with one thread misses such a write only if inotify does not report it. The kernel may have refused a watcher, which [values-23](values-23-data-without-inotify.md) fixed after that run. It also drops events when its queue is full, and that notice was ignored.

**Fix.** After a full queue, each call looks at the files itself.

**Test.** `if_the_driver_cannot_watch_its_folder`, with both causes.
