# Every change from the first release to c2763174

This was the changelog. It lists each changed default with the bug that caused the change. Later work has replaced many of them.

## Changed defaults

- **A task that ends with `GetTimeoutError` [is its worker's last](bugs/R18-interrupted-worker.md#outcome)**, as after other final errors.
- **The results of a worker that has started Numba's threads [get a second copy](bugs/R14-cores-are-part-of-the-platform.md#outcome)**, unless `NUMBA_NUM_THREADS` is set.
- **`timeout=` leaves out [the loading of arguments](bugs/R179-time-limit-spent-on-arguments.md), and waits for [the driver's code](bugs/R177-time-limit-spent-on-code.md) or [a silent owner](bugs/R178-time-limit-spent-on-an-owner.md).**
- **A command that a pool's call has left running [lasts until the job ends](bugs/R151-commands-killed-with-their-pool.md).** Its worker exits with 117.
- **A task that moves to another directory and stays there [is its worker's last](bugs/R169-a-task-that-moves.md).**
- **Dask's `store` [raises for a target of SciPy or pandas, and for one in memory with `return_stored`](bugs/R170-stores-that-dask-drops.md).**
- **A drained worker [waits for its threads before it closes executors](bugs/R59-drain-and-a-pools-threads.md).** A second run of an `Executor(1)`'s initializer may not remove rows from a SQLite file.
- **A task's copy of a module's mapped file [is read-only](bugs/W42-left-to-the-worker.md#outcome)**, and follows the driver's writes. **Workers run [a mock with `autospec=True`](bugs/W256-mocks-with-autospec.md#outcome).**
- **Tasks get [new workers after the driver reloads a module](bugs/W304-reload-with-other-input.md#outcome).**
- **A task fails if it [imports a module](bugs/W154-folders-that-a-task-puts-first.md#outcome) from its node's old checkout**, and the driver's differs.
- **A task's copy of a writable `numpy.memmap`, or of a global array over shared memory, [is read-only](bugs/R190-writes-to-a-mapped-file.md).** Writes to it were lost.
- **A pool's call that has a `multiprocessing.Manager`'s proxy [carries that manager's key](bugs/R102-programs-that-connectors-fail.md).**
- **A task that finds no room [tries for 5 minutes](bugs/R124-second-copies-with-no-back-pressure.md) while its owner fetches second copies from that node.**
- **A rebuild that nobody wants any more [is called off](bugs/R77-unwanted-rebuilds.md)**, and [a shared history is replayed once](bugs/R78-shared-history-with-no-verdict.md) even with no verdict.
- **A worker's start and imports [no longer make a task that kills its node a slow one](poison-tasks.md#slow-imports)**, so it fails after four nodes. A runner may send `Prepared` twice for that.
- **A task's import of a module that the script has made, with data, [raises](bugs/R164-modules-that-replace-themselves.md)**, where it took the node's module of that name.
- **A deque of the job's class [raises if an attribute other than a lock cannot be pickled](bugs/R165-deques-and-lists-of-the-jobs-classes.md).** A script's enum [brings its metaclass](bugs/R167-more-of-a-scripts-enum.md).
- **A job's files go to a node's memory if its folder [has one of `:*?[` in its path](bugs/R182-odd-characters-in-a-nodes-folder.md) and that memory allows execution, or [is mounted `noexec`](bugs/R184-folder-mounted-noexec.md) and they include a program or a library.**
- **`tenure drain` [fails if a node crashes meanwhile, or a named host still has a node](bugs/R186-drain-of-a-host-that-still-serves.md).**
- A process [keeps the texts of tenure's modules](bugs/R183-upgrade-under-a-running-driver.md), so an upgrade does not reach a running driver.
- **The descendants of a lost or silent task [count as repeats](bugs/R175-orphaned-grandchildren.md)**, so `shutdown` waits for those that have begun.
- **A task whose parent is lost [may not remove files as it cleans up](bugs/R176-cleanup-of-an-orphan.md).** Its worker is killed if it has a file open that another may have written. The answer to `AwaitLease` says whether it is granted.
- **With such a file open, [a task's `get` waits for a lease before it raises](bugs/R180-read-that-fails-with-a-file-open.md)**, even past its timeout.
- **A task that raises [runs again](bugs/R181-lock-of-an-earlier-trys-child.md) if a fault may have left an earlier try's children running.**
- **Dask's workers [keep their own generators in modules](bugs/R41-patches-for-pools.md#generators-under-dask), as those of tasks do**, even if the driver has seeded its own.
- A new worker of an `Executor(1)` raises `BrokenProcessPool` if the lost one had the program's threads or finalizers, or if the initializer sets other values or would destroy a file. A crowded node no longer retires such a pool's worker.
- **A module's task with `@tenure.remote` [goes by its name](bugs/R142-a-decorated-tasks-generator.md)** if a copy of it would be wrong, as with a lock or an object in a default. It then has the worker's generator, even if the driver has seeded its own.
- **After `from os import environ`, a task or an Executor's call [has its worker's](bugs/R145-copies-of-environ.md).** So it is with `sys.path` and the decimal context.
- **Mirrors [take at most a quarter of the free room on a node's disk](bugs/K40-put-on-a-damaged-disk.md#the-share-of-a-disk).** They are asked for with a new message, `TakeMirror`.
- **`Executor.shutdown` [waits until all its workers have exited](bugs/R150-shutdown-before-the-workers-end.md).**
- **A node whose drain runs out of time exits with 1**, [SIGHUP starts a drain](bugs/R132-sighup-of-a-shutdown.md), and `tenure drain HOST` fails if that host has a silent node.
- **A task that has been cancelled recursively [can start no more children](bugs/R97-pool-of-a-cancelled-task.md).**
- **The tasks of a killed worker that is stuck in the kernel [end after 5 s](bugs/R121-worker-that-cannot-be-killed.md).**
- **A copy [outlasts 5 minutes of read errors](bugs/R138-read-error-on-a-shared-disk.md), and [no second copy is given up for 270 s of write errors](bugs/R140-copies-given-up-for-a-write-error.md).**
  A `put` waits meanwhile, and [so does a doubted result that no other node takes](bugs/R139-refusal-that-is-remembered.md).
- **A download [counts against `timeout=` while its bytes arrive](bugs/R141-time-limit-in-a-loop-of-reads.md).**
- **An input no longer brings back [a bump that the caller has undone](bugs/R44-globals-of-a-put.md).** A class's pickle in a result has one more field for that. A `put` value inside a list now gets changed tables too, and a task passes such variables on to its children.
- **On a Python newer than 3.13, a call raises `RuntimeError` if tenure [cannot read its bytecode](bugs/R47-bytecode-of-newer-pythons.md).**
- **Builds are refused at the handshake if [their messages or any of their Python modules differ](bugs/R61-builds-that-share-a-number.md).** A driver can no longer have a node fenced.
- **A head [offers no saved node that has not called it, and gives no verdict on one that has another head](bugs/R62-copied-head-folder.md).** A probe names its head's term.
- **A driver that ends [also tells up to three nodes](bugs/R128-jobs-that-end-with-no-head.md)**, by the new messages `Leaving` and `Left`.
- **A head [waits at most 1 s for its disk](bugs/R130-hung-disk-of-a-head.md).** In etcd, `challenge` [has a value](bugs/R104-standby-with-another-secret.md), and `leader` may have a hostname.
- **`tenure up` and `tenure down` [fail beside a cluster whose processes they cannot see](bugs/R63-old-folder-and-down.md).**
- **An Executor's and Dask's workers get [the same changes to modules as tasks](bugs/R41-patches-for-pools.md)**, also inside closures and libraries' objects.
  A pool's first call takes longer beside large modules. A new value that cannot be sent raises where it used to be `None`, unless a function may make it on first use.
- **A worker whose modules were sent a handle [is retired after 10 s of idleness](bugs/R65-handles-in-a-modules-variable.md).** It tells its node with a new request, `GroupHandles`.
- **A function [is pickled again after a pause in its calls](bugs/R68-handles-in-deleted-globals.md) if the modules' changes have handles.**
- **A held value with no recipe [gets a second copy on another node](bugs/K40-put-on-a-damaged-disk.md) when it goes to its owner's disk.** That takes one transfer, and its size on that node's disk.
- **An exception [counts only if its attempt overlapped no other](bugs/R112-second-attempt-that-raises.md).** After a node's silence, a task that really raises runs once more, and fails later.
- **With no head, [the oldest pickled and dropped results are given up](bugs/R67-names-with-no-head.md) when their arguments fill the owner's disk.**
- **A job gets a node's preloaded modules only if its driver has imported them all, [under the same conditions](bugs/R60-preload-changes-answers.md).**
  A module that the driver sends is never the preloaded one. One that takes random numbers or changes settings as it is imported is not preloaded.
- **A drain [waits for its workers' threads and finalizers](bugs/R59-drain-and-a-pools-threads.md).** A node has a new message for its workers, `Finish`.
- **Every change to the job's modules travels to tasks**, whether or not their code names it, and [one that cannot raises where a task uses it](bugs/R41-routes-to-a-modules-setting.md#fix).
  So [imports and calls take longer beside large modules](bugs/R41-routes-to-a-modules-setting.md#cost), and a variable that no task reads can cost up to nine new workers.
- **A full disk [no longer drops the second copies of kept results](bugs/R120-last-copy-in-reach.md) by itself.** A `put` waits up to 15 s for them to move, and raises if they are the last in reach.
- **New subclasses, registrations, command lines and modules that were absent [start new workers](bugs/R20-program-at-the-call.md)**, so that earlier calls do not see them.
- **A module in a folder that tasks add [is frozen, or its results are kept](bugs/R21-modules-that-are-not-frozen.md).**
- **An open text file or a `memoryview` is refused with `TypeError`**, as by `pickle`. [They used to arrive as something else](bugs/R30-files-and-memoryviews.md).
- **A value with a library's object has [private, writable memory](bugs/R17-read-only-buffers.md)**, unless that is NumPy's, Arrow's, Polars's or most of pandas's. A mark after its pickle says so.
- **Polars columns are stored in Arrow's stream format**, and can be read without pyarrow. [Storing one takes a further copy](bugs/R27-polars-through-arrow.md#cost).
- **An exception's `__init__` does not run again when it is loaded**, and an array of the job's own class brings its attributes, which count in its digest.
- **A platform [includes its cores and all its packages](bugs/R14-cores-are-part-of-the-platform.md).**
- **A worker that reads the exception of a child which has met a fault is retired**, as if it had met that fault itself.
- **A class of the script arrives with all its attributes, in their order**, and not through its own metaclass's `__setattr__`.
- **A generator is refused with `num_returns=0` too**, and `joblib.Parallel` passes on the options of `remote`.
- **A job goes on to other nodes once half of its own nodes' stores are taken**, [and no longer spills beside empty ones](bugs/R106-one-store-takes-all.md).
- **The driver warns of a data file that has been added to a package, or removed.** Tasks still have the data as it was sent: [new versions were tried, and undone](bugs/W331-data-that-the-script-rewrites.md#review-of-the-versions).
- **Each job has its own copy of a module on a node**, with the driver's times and inner links, and with the metadata of editable installs. A parcel has two more members for that.
- **A file in a node's checkout counts as the job's output only if a worker saw it being written, or made its folder**, and a network file system is known by its server and export.
  [The rules, and their cost](bugs/R34-files-known-by-inode-or-clock.md). A worker that has compared such a file has its results kept.
- **The calls of an `Executor(1)` wait for their worker's node, even if it is busy.** A template has one more field for that, so the protocol's number has risen.
  [A new worker raises `BrokenProcessPool` in more cases](bugs/R51-pool-of-one-that-moves.md#cost), where it used to go on without a change.
- **Dask's writers that append are refused**: `to_csv` to a single file or with `mode="a"`, `to_hdf` to one table, and `to_sql`. `store` into an array in memory raises.
  A mapped file that a task or a call of joblib's returns [is read-only](bugs/R54-dasks-writers.md).
- **Dask's `compute` waits for the threads that its tasks have left.**
- **joblib kills the workers of aborted calls** that have not ended 5 s after their interrupt.
- **A task waits up to 1.2 s for its submitter before it submits another**, and a nested task waits for its driver before it empties a file or starts a subprocess.
  So [they are delayed while that is paused](bugs/R23-children-of-a-late-attempt.md#cost). Such writes take a round trip, at most one in 50 ms.
- **`shutdown` waits for the descendants of a repeated attempt**, and `cancel` reaches those of earlier tries and of finished children.
- **A time limit leaves out** the wait for finished results to be fetched or rebuilt, the wait to have a CPU back after `get`, and a `get` while the driver is silent.
- **A task with `backup=False` runs once more if a fault has made two of its attempts overlap**, and the second hangs.
- **A job goes on to other nodes once half of its own nodes' stores are taken**, [and no longer spills beside empty ones](bugs/R106-one-store-takes-all.md).
- **A node drains on SIGUSR1**, which is how a container's first process now passes its SIGTERM on.
- **Nodes and workers do not inherit ignored or blocked signals**, apart from an ignored SIGHUP.
- **A stopping node kills its workers before it says goodbye.**
- **A worker that has been sent an interrupt starts no further task**, even if the cancelled one had just ended.
- **`--preload` gives way to a fresh interpreter in more cases**: if a file that the import read has changed, or if the job sends
  a preloaded package that has data or mentions `__file__`, and the node has it from another checkout.
- **`__file__` leads to the node's copy of a package if the node's user cannot read all of the driver's.**
- **An Executor copies every call at `submit`.** [Large queued calls take room in the caller's memory](bugs/R93-queued-calls.md#cost).
- **An Executor's calls finish before the handlers of `atexit` run**, and [the exit status is 1 if one is lost meanwhile](bugs/R52-calls-at-exit.md).
- **A pool's workers have process names of their own**, and no longer `MainProcess`. So joblib's calls never share a worker with ordinary tasks.
- **A worker runs no more tasks once the runtime has cut its code short**, by an interrupt or by an error such as `OwnerLostError`
  or `WorkerCrashedError`. So [each cancel of a running task costs the start of a worker](bugs/R18-interrupted-worker.md#cost).
- **An end of a `multiprocessing.Pipe` is refused with `TypeError`**, in a call, a `put` or a result.
- **Nothing is sent ahead behind a rebuild**, so each step of a rebuilt chain takes a round trip.
- **A Dask task's inputs are loaded after its worker has been set up**, and no longer before. A function's encoding has one more field for that.
- **A path that another user controls is refused**, for a node's or head's `--dir`, the temporary folder and the token file. That includes one
  below a folder which others can write and which is not sticky. [The rule, and its cost](bugs/R5-a-folder-that-a-cleaner-removed.md).
  Tasks do not start in such a folder unless it is the driver's very own, and another user's `.gitignore` above a job does not count.
- **A node whose disk is full keeps a job's files in `/dev/shm`**, as real files, and no longer imports from an archive. That now covers `working_dir` and `py_modules`.
- **Each call compares what its function's pickle would contain**, and what cannot be compared counts as changed. A module's values are compared whole,
  and no longer only up to 64 MiB or 65,536 objects. A file that is mapped for reading is read too. So [calls and imports take longer](bugs/R3-what-a-pickle-would-contain.md#cost).
- **A result that might not be rebuilt has a second copy at its owner before it is ready.** That includes one that was made from a result with `verify=False`,
  or by a worker with a child that may not repeat. [One of 10 MB is ready in 13 ms instead of 5](doubted-results.md#cost).
  If the owner has no room, another node takes the copy, and the driver warns once.
  A plain result of such a value [may get a second copy in its place](doubted-results.md#after-the-last-hold).
- **Only [a short list of types](../docs/guide.md#which-results-are-kept) relies on a rebuild.** Any other result is kept by its owner, such as a SciPy matrix
  or an instance of a class with methods. So is every later result of a worker that has used the runtime for more than `remote`, `put`, `get` and a full `wait`.
  [Inspecting a result](trusted-results.md#cost) adds from 0.03 ms for a dataclass to 0.13 ms for a frame.
- **A node times its own disk.** If it [hangs for 8 s](../docs/design/failures.md#a-disk-that-hangs), the tasks that wait for it are handed back with no retry
  used, and the results on it that are wanted are rebuilt. The protocol has two new messages for that, `Stuck` and `Unstuck`.
- **A copy that is on its owner's disk when it comes to be kept is flushed, and read back from the device.** Each writer
  [hears its own device's errors](bugs/R16-writes-that-share-an-error.md).
- **Backup attempts race only with `backup=True`.** By default a task that makes progress runs once. One that hangs is stopped
  after about 20 s, before its replacement starts. [A node with a slow link now delays a job more](bugs/W1-racing-backups.md#cost).
- **`OwnerLostError` can be provisional.** A read that has waited 8 s for an owner that does not answer raises it, wherever the
  reader is. The error says that it is not confirmed, nothing is discarded, and a later read is right if the owner lives. A script that reads a
  worker's handle through a cut of 8 to 19 s used to wait, and must now read again.
- **Each Dask graph starts workers of its own**, as with Dask's process scheduler, and sees nothing that an earlier graph left in a module.
  So [a small `compute` takes from 0.2 s to over a second](bugs/W330-graphs-that-share-workers.md#cost), and a generator that a module seeds starts again for each graph.
- **A function is sent again when its variables change.** Each call has the script's globals, closure and class attributes as they are then,
  and not as they were at the first call. So **each call reads the function's large variables**, which takes 4 ms for an array of 80 MB
  and 6 ms for a dict of 100,000 entries. Give such a value to `put`, and pass the handle.
- **A caller's changes to its own modules reach its tasks**, as after `config.RATE = 0.05`. Tasks with different changes run in different
  workers, so each new value costs the start of a worker. Flags, counters, logs, connections and open files stay each process's own.
  That includes the variables that the methods of a large collection's items read.
  It includes those that are read by a module which only tasks import, with an import statement.
  And it includes a dict, an array or a frame that tasks read through a read-only view, or a simple closure or `partial`.
  With `import_module("models." + name)`, it includes the variables of that package's modules.
- **A task has its caller's decimal context and NumPy's error modes and print options**, and a child has the environment variables that its parent has changed.
  Tasks with different settings run in different workers.
- **A task has the environment variables that the driver's program has changed**, secrets too, and its caller's options of pandas and scikit-learn.
  A node's own value wins, and so does `env_vars`. Those for one machine, such as `PATH` and thread counts, still need `env_vars`.
- **A task follows its caller's `os.chdir`**, and has the plain values that the script assigns in libraries, as in `mpmath.mp.dps = 50`. Each new one costs the start of a worker.
  An Executor's worker does not repeat a move that a module made as it was imported. An installed package's inner module that only tasks import gets their settings.
  A function may have an installed package as a global even if its module has a class of its own, as mpmath's has.
  Workers repeat the driver's `cache_clear()` and its `register` with an abstract class.
- The warning that a package's data has changed also comes with a function that was already used. A driver that has sent such data takes one inotify instance.
- **More tasks fail where they gave a wrong value**: if a method of another task's result has missed their change to a global, if an import has
  missed a file of the driver's and so has other values, or if an argument is the path of a file that differs in the node's old checkout.
- A function with `@tenure.remote` shares its module's globals. Two remote functions never share a closure, and `get` no longer changes a class.
  The global generators of `random` and NumPy are never sent.
- The methods of a value that the driver has `put` see the script's globals as they are at the call, even one that it has since set to `None`. A script's `__init_subclass__` and metaclasses
  do not run again for its classes in a worker, unless they seem to register the class with a library. Nor does the `__setitem__` of the job's own kind of dict when one is loaded.
- A script's `__new__` that only makes a new object does not run again for a task's globals and arguments. In a task, `pickle` and a forked `multiprocessing` pool find the script's
  classes and functions, and `eval` and `globals()` find the globals that a literal string names. The methods of its inputs see its changes to a global object.
- After a node's short silence, a result is ready only when both of its attempts have ended. `shutdown` and a script's exit wait for repeats that have begun.
- **A node starts a task only under a lease from its submitter**, so that an attempt that a cut has held up does not start after its replacement.
  While a driver is paused or cut off, its tasks that have not begun wait for it. They used to run on.
- **A running task waits for a lease too**, before its Python code empties or removes a file that has data, or starts a subprocess. So it
  waits there while its driver is paused. It is ended there if its task has meanwhile succeeded on another node.
- A result that has been pickled, and is let go while its owner has no head or a driver is in its grace period, stays on disk until that ends, and for 5 minutes at most. That is for a `pickle.loads` that could not reach the owner.
- A value with no recipe leaves shared memory only when the device has taken its bytes. So [`put` beyond the store's size is slower](bugs/K60-write-that-the-device-fails.md#cost).
- A task that polls its silent driver's handle gets the provisional `OwnerLostError` after 8 s, as one long read does. So does another job's read of a worker's task that needs that driver.
- If one of two overlapping attempts dies or raises, the other's result is not used, and the task runs once more.
- A node that hears that it was declared dead lets a worker finish the file that it is writing, for up to 30 s.
- A task whose input is out of reach for a passing reason [stalls](../docs/design/rebuilds.md#stalled-tasks), and runs when the cause has gone.
- A node that a job has excluded is tried with one task every 4 s, while tasks find no free CPU elsewhere. It used to get none for 10 to 60 s.
- Load adds less to the 24 to 28 s after which a task that hangs is stopped.
- A task keeps its last try for a node that has not failed it, so a bug's error can come up to 5 minutes later on a small cluster.
  If that node is silent and its machine seems to have restarted, the wait is a minute.
- A new node whose welcome was lost with the head answers its peers 4 s after the first has addressed it. It used to stay mute until a head was back.
- A task that kills its node after running for over a second costs up to eight nodes before it fails, where it cost four. It costs the only node that fits it twelve restarts.
- A task rests between tries that find no worker or no room. So `WorkerStartError` comes 11 s later, and a task's `ObjectStoreFullError` about 7 s later.
- A read in a task's background thread lends the task's CPU only while the task waits too, after 4 s, or, if it holds only CPUs, after half the timeout of a `get`.
- A silent node's results are rebuilt after 3.5 s, and not 1.2 s. A crashed node's are rebuilt at once, as before.
- A task is not taken to hang if any task that descends from it has `backup=False`.
- A task waits for a lease before it adds to a file that it has begun. Overlapping attempts are waited for in a chain too, and with `backup=True` unless they race.
- A task whose subprocess dies of somebody else's SIGTERM waits for a second, and runs again if its node is draining.
- With a full store, a disk that is failing, read-only or full of other files is waited for. `ObjectStoreFullError` then comes after 5 minutes, where it took 3 s for a `put` or a `get`. The driver prints a warning meanwhile.
- A blocked task goes on only when it has back the CPU and resources that it lent. Its `get` may take 4 s longer, and its timeout 10 s.
- Each `Executor`, each Dask graph, and each joblib run with an initializer, has workers of its own. Pools follow the script's directory, environment and `sys.argv`.
  An `Executor` and Dask also get its changes to its modules, the plain values that its top level assigns in installed packages, and the settings of common libraries.
- An `Executor`'s workers keep the script's globals from call to call. A call raises if the caller and its worker have changed one in ways that conflict.
  A worker that has only counted in an object follows the caller's new settings in it, and one that has cached something there raises.
  A call also raises if an earlier one wrote to a slice that the worker had got without its array.
- In a program that seeds, a task's import draws the numbers that the driver's did, unless they look like a seed or a name. An import that only a library makes sees the values that it saw in the driver, or raises.
- A task has a module's variable in which the driver has replaced a shared part by an equal copy, and a large table that the script has changed through its loader, which must then fit the store.
- `Executor.shutdown` waits for the threads that calls have left, as the standard pool's does.
- Dask's `store(lock=True)` raises, and so does a write to a mapped array that would have been dropped.
- A package is sent whole, up to 64 MiB, or its import fails with an error that names it. Tasks never start in another checkout.
  A task raises if it lists a folder whose data files were not sent, or reads a package's file that git ignores.
  It also fails if it looks for a file that only the driver has and does not make it, or reads one in a node's checkout that differs from the driver's.
  That includes a saved result or a cache from an earlier run. Look for it in the driver, or keep it in a hidden folder such as `.cache`.
- Workers have the driver's `sys.argv`, if it has arguments. A module is imported with the one that it had in the driver.
- **A worker's import does not empty, remove or replace a file that it shares with the driver**, if that has changed since the driver's own import.
  An import that takes a lock, or uses a database, a dataset or a subprocess, may still do so.
  An import that writes a file which the command line names, in native code or a subprocess, raises `ImportError` in a worker that shares the file.
  So does one that would drop a table or delete rows in such a SQLite database.
- A task runs once more if a second attempt hangs after the first has returned, unless it has `backup=False`. It also runs again if a shutdown has ended its command of `os.system` or `asyncio`.
  It fails if `configparser` skips a file that only the driver has.
- A module is sent from a folder that a task puts first on `sys.path`, if only the driver has that folder, in place of the driver's other module of that name.
- Workers run Polars on one thread unless `POLARS_MAX_THREADS` is set, and on Python 3.11 they all hash `None` alike.
- `cancel` interrupts with `SIGSTKFLT`, not `SIGINT`. Workers ignore `SIGTERM`, and end with their node, unless they are in a task and have subprocesses.
- The limit on a node's workers only delays tasks. It is no longer a ceiling.
- A node that listens on loopback stops with an error if the cluster has nodes on other machines.
- If gevent or eventlet has replaced threads, `init`, futures and an `Executor` raise an error that says to pass `thread=False`.
- A worker that sends its node a request that no correct worker could is killed, and its task counts as crashed.
- `tenure drain` fails if it cannot tell within 20 s whether a node that the head does not list has left.
- A node waits for a head whose name does not resolve yet. A task that asks for over 65,536 CPUs is refused.

## Changed formats

- There are three messages about an attempt's children. A wait for a lease says what it is for, and a function's encoding has the handles of its `retry_exceptions`.
- **The protocol has `TakeSecond`, `SecondTaken` and `Crowded`**, which move the second copies of kept results.
- A node locks `tenure.lock` in its `--dir`, and no longer the folder. A head's files have mode 600. A driver tells its workers which group can write to its directory.
  A worker's report of changed files says whether its node can keep them at all.
- The protocol number is 25, where it was 19. Upgrade every head, node and driver together.
- An output says whether it is doubted, and there is a warning for an owner with no room for such results.
- The roster that a head saves, in its folder or in etcd, has a new format. An older one reads as empty, as does one of another secret or version, and the head catches up from the nodes.
- The name of a node's default folder has the hostname and the kernel's boot id.
- Pickles of classes and functions, the arguments of a call, packed recipes and parcels of code have new fields. None of them outlives a job.

## Fixed

[Each bug has a page](bugs) with its cause, its test and what its fix cost. The README lists [those that are open](../docs/known-issues.md).

- **Results whose rebuilds were refused**, for a cache inside the value, a child's error or loaded name, or an input with `verify=False`. They are now kept.
- **Faults that changed an answer.** An interrupted worker's half-filled table, a package's data on a full disk, and a dependent that ran on a refused value.
  The steps of a chain no longer run many times. A head that is started with the wrong secret declares nobody dead.
- **Other users of a machine** can no longer choose where tasks start, plant code for workers or take files out of a job.
- **Wrong answers.** Files that racing or late attempts corrupted, ignored seeds, state that leaked between functions, classes and pools,
  generators that returned their last step, stale code, changes to globals and modules that tasks did not see, and package data that vanished.
- **Lost results.** A rebuild needs about the room that the first run did, and spare copies give way on a full disk. Sick nodes, reboots,
  paused drivers, drains and restarts of the head fail no sound task. A worker that the runtime ends leaves its results to its node.
  What is left of an earlier cluster ends no worker of a new one. A head that has just been cut off gives no verdict.
  A handle that `pickle.loads` returned during a cut stays readable if the cut outlasts its driver's verdict by up to 2 minutes. For that long after a silent driver's
  verdict, every owner keeps the recipe of each pickled result that it lets go, or its value on disk if it has none.
- **Hangs and crashes.** Nested tasks, tasks that poll or hold resources, reads of millions of results, interrupted futures, poison tasks,
  a stuck fork server, a hung disk, a wrong MTU, nodes on loopback, a worker's bad requests, and shortages of threads.
- **Time limits.** Reads of a dead owner's handles fail within 10 s with no verdict, and more memory is back within 30 s. A read that polls is told too. With most nodes
  silent, a job finds the live ones soon. A driver that is muted or briefly cut off, alone or with the head, repeats far less finished work.
  A node that fails just after a partition has healed is suspected as soon as at any other time.
  A job goes on trying idle nodes while a new head listens. A result does not wait for another attempt that has returned, nor an isolation for a task that is blocked.
- **Sharing.** A job of short or wide tasks gets its share. A lent resource has one running holder, but for [two cases](../docs/known-issues.md).
  A busy job gives up a sliver of a node, where its tasks could wait for tens of seconds, unless long tasks take the rest of its share.
- **Smaller things.** Lost output of C code and subprocesses, memory that was not counted, old figures in `tenure status`, and missing warnings.

## Added and improved

- A node's death no longer replays a long chain or a stencil from its start. A state that would take far longer to rebuild than
  to copy gets a [replica](../docs/design/extra-copies.md#replicas) on another machine.
- A second `get` of a small result that the caller owns does not ask its node, unless the value has handles or views of
  shared memory inside.
- While a process reads its results in the order that it submitted them, the next ones are downloaded.
- A driver's `put`s, and any value over 16 MiB, wait less for memory that the store has not used before.
- `tenure node --preload MODULES`, and the same for `tenure up`, [imports slow libraries](../docs/preloading.md) once on each node.
  Without it, jobs that share nodes no longer import theirs over and over.
- A task [waits for the node that has its large inputs](../docs/running-tasks.md#where-and-when-tasks-run) while other nodes have work, and
  values that will be read together are made together. A chain far longer than a job's others starts ahead of earlier tasks.
- With `backup=True`, a task that runs far longer than others of its function gets a [backup attempt](../docs/running-tasks.md#slow-and-stuck-tasks).
- `timeout=` limits how long a task may run. The last try raises `TaskTimeoutError`.
- A worker that a signal has stopped is replaced, and its task starts again without using a retry.
- One node never gets all of a task's tries while another fits it, even if that one is busy or restarting.
- A retry goes to another node. A node on which tasks fail that succeed elsewhere is [excluded](../docs/failing-nodes.md#sick-nodes)
  for a while, and those failures use up no retries. The driver is warned, and `tenure status` says which node and why.
- The head [allocates nodes to jobs](../docs/sharing.md), so connections, workers and copies no longer grow as jobs times
  nodes. Fair shares now include the tasks that workers submit, and long tasks that are already running.
- A result is rebuilt on the kind of platform that made it, so a fleet may mix processors and library versions.
  `tenure status --json` gives each node's `platform`.
- A task that kills or freezes whichever node runs it fails with `NodeCrashedError`, after four to eight nodes on a calm cluster,
  also if another task submitted it.
- `init` fails, and names the port to open, if the cluster cannot connect to the driver. A firewall that comes later is
  warned of, and one that rejects only some nodes is relayed round. It also fails, and says so, if large packets are lost.
- A driver that stalls or is cut off for up to 15 s loses no finished work and no handle. For 10 minutes, its finished results wait on disk
  and are not computed again. Other jobs still get `OwnerLostError` within 10 s. A `get` of its own handles waits out the cut, whether a firewall
  drops or rejects.
- A handle that a task returns while its driver is paused outlasts that driver's verdict. A task that has returned a silent driver's handle does not run again after it.
- An overloaded network slows the fleet, and no longer collapses it. While many members are late but alive, nobody is declared dead
  and nothing is run again because of silence.
- A new head answers `tenure status` within 2 s, even if some nodes have yet to report.
- A task that waits for a departed node with a larger store warns its driver.
- Fewer tasks wait beside an idle CPU: behind a second attempt at their input, beside a task that needs no CPU, behind
  withheld outcomes, or on a node that cannot fetch their inputs. A reset connection no longer counts against a node.
- A task that is recalled again and again can borrow an idle node.
- A queued task moves to a free node that has its rare resource, and one that found a store full tries another node.
- A released result leaves memory in time, even while its owner waits for a slow disk in order to keep it.
- `cancel(force=True)` no longer loses the handles that earlier tasks of that worker returned.
- A handle inside a raised exception keeps its result. Large exceptions live in the store, and one from deep
  recursion no longer crashes its worker.
- Arguments, dropped `put` values and closures that only recipes need count as lineage, and are freed by keeping a
  smaller result instead.
- A function over 256 KiB travels through the store, with one copy on each node.
- A `get` that repeats a handle, a task that takes all of another's results, and deeply nested handles no longer cost a
  node quadratic time.
- Bytes that come back from a disk are copied into memory and checked there before anybody sees them, so damage can
  no longer reach a task, a view that is in use, or `tenure logs`. A spilled value now takes memory while it is read.
- A failed or wrong read of the disk is tried again, and no longer loses a `put`.
- The runtime's files never take the place of a closed standard stream, its connections never raise `SIGPIPE`, and a
  forked child keeps none of its sockets.
- When memory runs out, a task's subprocesses count as its own, and are killed with it.
- A head that is cut off from most members declares none of them dead for 5 minutes, and a member that its peers can reach is
  not declared dead. With no verdict, what only silent members hold moves to disk.
- A restart of the head costs each member a few bytes, not its whole roster. Joins are paced, so a fleet that calls at once gets in.
- A node to which many peers fall silent at once waits up to three times as long before it runs their work again.
- A read no longer fails with `OwnerLostError` for a live owner in the 6 s after the head wakes from a pause.
- A task whose input's owner has died fails with `OwnerLostError` without starting, even if only a worker died or the task was
  already queued on a node. Before, it could start and cost its own worker, with every result that the worker owned.
- A task that needs several CPUs goes to a node with that many free, and a short task that waits behind another job moves to an
  idle node.
- [The guarantees](../docs/guarantees.md#the-exceptions) list every exception that the simulator allows, and it counts them in each run.
- Deterministic tasks that return Polars, pandas, Arrow, SciPy or scikit-learn objects, closures, masked arrays or
  padded NumPy types are no longer refused their rebuilds. If a type cannot be compared, the error names it.
- The order of a dict, a returned function's globals and the body of a class that a task defined are now part of a value.
- `put` of an array that another thread is changing no longer loses the value.
- `numpy.add.at`, and SciPy's `overwrite_a=True`, no longer crash a process that uses them on a fetched array.
- Tasks run the driver's version of editable installs, namespace packages, zip files on `sys.path` and package
  data, and wheels in `py_modules` replace a node's NumPy. What a node has at the driver's paths is not imported.
- The driver warns when a node has other versions of the job's packages, and after `%autoreload`.
- A node verifies and repairs its copy of a job's files. A task that was running meanwhile runs again, which uses no
  retry and loses no handle. Each job has its own copy of its `working_dir`, whose data files its tasks may change.
- The driver warns of a module edited since its import, of a second module of one name, of one that `runtime_env`
  hides, and of changed package data. A task's subprocess imports the driver's version of an editable install.
- A function keeps its globals in a worker whatever options its calls have. SciPy's ufuncs can be imported by name.
- A driver warns of a failed task whose error nobody read, and shows the stack of a worker that crashed.
- `init(logging_level=..., logging_format=...)` applies to what tasks log.
- A head, a node and a driver's exit no longer wait for output that nobody reads.
- `Executor`, the joblib backend and the Dask scheduler run initializers, keep the globals that those set, give
  writable arrays, and raise a call's own exception rather than a `TaskError`. With joblib, a `numpy.memmap` that is
  open for writing arrives read-only: writes to it used to be lost.
- Timelines, logs and the other answers are [bounded](../docs/observing.md#bounds) however large the cluster, and very long
  names are shortened.
- `tenure status` does not count a driver that has ended as dead. A head or node warns of a weak secret.
- A member that breaks the protocol no longer panics nodes, drivers or the head. Its link is closed, and it is declared
  dead and rejoins. A head ignores out-of-range lines that 0.1.0 saved.
- Builds compare a protocol number as they connect, so two that differ are refused even under one version.
- The head and the nodes relay only to addresses that live members advertise.
- More than 4 GiB of messages to one node at once no longer stops that link. A task takes at most 1,048,575 handles as
  top-level arguments.
- One job's nested, blocked or zero-CPU tasks no longer starve another job, nor narrow tasks a wide one.
- A task that a blocked task waits for may use the memory and custom resources that blocked tasks hold.
- A task whose value is too large for one node's store runs on a node with a larger one.
- Memory is reclaimed within 30 s even if the verdict on its last holder comes late.
- A task no longer waits behind a dead driver's queued tasks, behind one that needs more of a named resource, or behind a blocked
  one that needs no CPU.
- An overloaded network is no longer kept so by tenure's own dials. They are limited in rate, a connection that the kernel
  delivers on is kept, and relays are tried one at a time, with the head last. Idle connections close after 10 s.
- A node's heartbeats go on while its loop is busy. A head does handshakes on other threads than heartbeats, and one that
  is short of file descriptors keeps its members and answers `tenure status`.
