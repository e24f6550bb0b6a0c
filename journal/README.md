# The journal

The journal has one page for each decision: the problem, what was tried, the numbers, and what we got wrong. This index lists the pages by subject.
A page describes the code as it was when the page was written, and [the manual](../README.md#documents) describes it as it is. `patches/` has the designs that lost or are unfinished.

## Where things stand

| Page | Decision or finding |
|---|---|
| [progress](progress.md) | Where the project stands: what is fixed, what is open, and every check. |
| [progress-after-0.3-first-stage](progress-after-0.3-first-stage.md) | The first stage of fixes after 0.3.0, with what it left of each issue. |
| [progress-to-0.3](progress-to-0.3.md) | Where 0.3.0 stood, with each goal beside its figure. |
| [second-reading-of-the-fixes](second-reading-of-the-fixes.md) | A verdict on each check that the fixes after 0.3.0 changed. |
| [bugs](bugs) | One page for each bug: how it showed, its cause, its fix, its test, and what the fix cost. [The known issues](../docs/known-issues.md) say which are open. |
| [finds](finds) | The testers' own notes on the bugs from R1 on, with causes and proposed fixes. |
| Earlier progress, in order: [c2763174](progress-to-c2763174.md), [0.2.0](progress-to-0.2.md), the [first](progress-first-landing.md), [second](progress-second-landing.md) and [third](progress-third-stage.md) stages of fixes, [b2aa64cc](progress-to-b2aa64cc.md), [the redesigns](progress-of-the-redesigns.md), [their testers](progress-of-the-testers.md) and [the speed work](progress-of-the-speed-work.md) | What had landed, what was checked, and what was left at each point. |

## What a task sees

| Page | Decision or finding |
|---|---|
| [one-namespace-for-the-script](one-namespace-for-the-script.md) | All the script's code in a task shares one copy of its globals. |
| [undoing-a-tasks-changes](undoing-a-tasks-changes.md), [memos](memos.md) | A task's changes are undone in place, and caches last. |
| [what-caches-and-guards-use](what-caches-and-guards-use.md), [what-a-pools-call-leaves](what-a-pools-call-leaves.md), [parts-that-values-hold](parts-that-values-hold.md) | When a cache lasts, what a pool's calls share, and values that hold parts of globals. |
| [random-numbers-in-tasks](random-numbers-in-tasks.md), [imports-and-their-values](imports-and-their-values.md), [adopt](adopt.md), [ordinary-programs-tried](ordinary-programs-tried.md) | Each task's own stream, what an import may make differently, and the tool that finds declarations. |
| [what-a-fill-does](what-a-fill-does.md) | A cached function's writes, random numbers and key, and what an undo may leave in a library. |
| [by-products](by-products.md), [reloads](reloads.md) | Why a worker does not take its caller's caches unasked, and editing a module in a notebook. |
| [the-fork-oracle](the-fork-oracle.md) | Random calls are compared with real forks of their caller. |
| [task-state](task-state.md) | A worker proves that its modules equal the caller's, or the task raises. |
| [state-digests](state-digests.md) | The digests, the exact check at each call, and their fuzzer. |
| [the-manifest](the-manifest.md) | The pickler says what it wrote, and every check reads that. |
| [surroundings](surroundings.md) | The environment, the directory, libraries' settings, and the guard on repeated imports. |
| [checked-copies](checked-copies.md) | The same rule for the script's globals, classes and arguments. |
| [script-copies](script-copies.md) | What is checked of the copies of a script's globals. |
| [pools-and-state](pools-and-state.md) | The same rule for the Executor, joblib and Dask. |
| [state-settled](state-settled.md) | The outcome of every wrong answer and loss that needs no fault. |
| [what-a-task-leaves](what-a-task-leaves.md) | Replacing a worker after a change, which undoing in place has mostly replaced. |
| [repeated-draws](repeated-draws.md) | Counting draws across workers, which each task's own stream has replaced. |
| [state-tests](state-tests.md), [state-independent-programs](state-independent-programs.md) | How the tests were converted, and 83 programs by a model that wrote none of the code. |

## Handles and their owners

| Page | Decision or finding |
|---|---|
| [holding](holding.md) | Register on a tick, ask the owner on every read, and keep outputs that contain handles. |
| [borrowed-inputs](borrowed-inputs.md) | Keep a task's outputs until they have cost as much as its borrowed input, and then the input. |
| [inherited-tables](inherited-tables.md) | A node goes on serving the results of a worker that it killed to stop one task. |
| [handing-over](handing-over.md), [hand-over-at-any-size](hand-over-at-any-size.md), [spot-nodes](spot-nodes.md) | Handles that outlive their maker, and machines that may be taken away. |
| [stalled-waits](stalled-waits.md), [unanswered-loads](unanswered-loads.md), [no-hedges](no-hedges.md) | What `wait` and `pickle.loads` do beside a silent owner, and why hedges went. |
| [giving-up](giving-up.md) | With no head a worker's read fails in time too, and what it makes of that waits for the verdict. |
| [limits-of-the-core](limits-of-the-core.md), [failing-seeds](failing-seeds.md) | The core's proofs, and the simulator's seeds that fail. |
| [where-the-runtime-holds](where-the-runtime-holds.md) | Where the runtime itself keeps a handle or a view. |

## Rebuilds and extra copies

| Page | Decision or finding |
|---|---|
| [digesting-values](digesting-values.md) | Compare rebuilds by what a value means, not by how it was pickled. |
| [canonical-forms](canonical-forms.md) | Hash the graph of a pickle's objects, and hash arrays and tables without their layout. |
| [trusted-results](trusted-results.md) | A result relies on its recipe only if its types and its task's use of the runtime are known to repeat. |
| [doubted-results](doubted-results.md) | Any other has a second copy before it is ready. |
| [unlike-processors](unlike-processors.md) | Rebuild a result on the kind of platform that made it. |
| [second-copies](second-copies.md) | Send second copies to other machines when the owner cannot keep up. |
| [copies-on-two-machines](copies-on-two-machines.md) | A kept result is on its owner's node, or on two machines. |
| [needed-copies](needed-copies.md), [actors-in-the-simulator](actors-in-the-simulator.md) | No needed copy gives way, and the main simulator checks actors. |
| [replicas](replicas.md) | Copy a state in the middle of a chain when replaying it would cost far more, and free the copies behind it. |
| [spares](spares.md) | Second copies of costly results cost as much as they saved, and were taken out. |

## Attempts and their side effects

| Page | Decision or finding |
|---|---|
| [leases](leases.md) | One attempt of a task at a time, and what that costs. |
| [confined-attempts](confined-attempts.md) | The kernel ends an attempt at its lease, and confines one that overlaps. |
| [disrupted-attempts](disrupted-attempts.md) | A disrupted attempt does not count, and its worker goes. |
| [frozen-subprocesses](frozen-subprocesses.md) | A loopback connection kills the subprocesses of a frozen attempt. |
| [orphans](orphans.md) | The driver decides whether the children of a lost submitter run. When a first attempt that only waits is stopped. |
| [stragglers](stragglers.md) | Backups are confined, and so are on by default. |
| [backup-attempts](backup-attempts.md) | A task that runs far longer than others of its function may race a second attempt, within a budget. [It must now ask](bugs/W1-racing-backups.md). |
| [poison-tasks](poison-tasks.md) | Tell a task that brings nodes down from its neighbours and from churn, in four nodes. |
| [output-files](output-files.md) | `tenure.output`, for files that appear whole. |
| [a-worker-ends-as-python-does](a-worker-ends-as-python-does.md), [drafts-are-only-a-place-to-write](drafts-are-only-a-place-to-write.md), [history-outlives-its-head](history-outlives-its-head.md) | Exit handlers, threads, drafts and unsaved records. |
| [attempts-that-cannot-count](attempts-that-cannot-count.md) | One test guards every effect that goes through tenure, and a result whose rebuild may draw other numbers is kept. |
| [side-effects-of-lost-attempts](side-effects-of-lost-attempts.md), [guards-that-stay-partial](guards-that-stay-partial.md) | The proofs about files, and the guards that were not rebuilt. |

## Heads, links and verdicts

| Page | Decision or finding |
|---|---|
| [standby-heads](standby-heads.md) | Elect a head through etcd without leases, leave slack when it is lost, and forget the dead without reviving them. |
| [verdicts](verdicts.md) | What a head needs before it declares a member dead, and what members do meanwhile. |
| [silent-drivers](silent-drivers.md) | Put off the verdict on a driver, tell other jobs on time, and keep its results on disk afterwards. |
| [roster-updates](roster-updates.md) | Why a fleet that was declared dead could not rejoin, and roster versions with flow control. |
| [starvation](starvation.md) | Count no silence while behind with messages, rather than guess at a longer timeout. |
| [overload](overload.md) | While many members are late but alive, nothing reacts to silence. |
| [bounded-steps](bounded-steps.md) | Bound the work of each turn, so that a busy node is not declared dead. |
| [liveness-and-backlogs](liveness-and-backlogs.md) | Pings and extensions of leases overtake a link's backlog, on the same connection. |
| [links](links.md) | Prove the secret, survive reconnects, and go round a cut. |
| [dials](dials.md) | Keep lateness from adding load: when to dial, dial again, relay and close. |
| [unreachable-drivers](unreachable-drivers.md) | Have the cluster call the driver back, rather than make every connection reversible. |
| [protocol-violations](protocol-violations.md) | Check each message as it enters the core, fence the sender, and pin every message's bytes. |
| [node-health](node-health.md) | One health state for each node, and how to tell a sick node from a job that fails. |

## Lost and leaving machines

| Page | Decision or finding |
|---|---|
| [cost-of-a-fault](cost-of-a-fault.md) | What one lost node costs the main job, and how that was cut. |
| [lost-machines](lost-machines.md) | Replicas by the rate of loss, restart points for coupled jobs, one copy over a slow link, and what a lost parent costs. |
| [waves-without-notice](waves-without-notice.md), [finished-children](finished-children.md), [small-jobs](small-jobs.md) | What silent losses cost, why a retry runs its finished children again, and how a small job gets past long tasks. |
| [draining-and-slow-nodes](draining-and-slow-nodes.md) | Owners find new homes for a leaving node's copies, run a slow node's work again, and rebuild what is slow to fetch. |

## Actors and generators

| Page | Decision or finding |
|---|---|
| [actors](actors.md) | An actor's life and its calls are tasks, and drivers keep the names. |
| [calls-and-silence](calls-and-silence.md) | A call ends only with its answer or its actor's process, and code with state sees no provisional error. |
| [fences-at-the-actor](fences-at-the-actor.md), [shared-names](shared-names.md) | An actor orders a task's attempts, and the head keeps shared names. |
| [generators](generators.md) | Each item is an output of its task, and a retry must repeat the earlier ones. |

## Saved runs and submitted jobs

| Page | Decision or finding |
|---|---|
| [checkpoints](checkpoints.md) | Save named results as plain pickles, in the order in which they became ready, and fence launches with files. |
| [saved-runs-2](saved-runs-2.md) | A saved value is used only if all its inputs were read and are equal. |
| [calling-functions-again](calling-functions-again.md) | A checkpoint's function is skipped only if it changed nothing. |
| [what-a-relaunch-checks](what-a-relaunch-checks.md) | A worker finishes what it holds, and a name is computed again only on evidence of a loss. |
| [the-files-of-saved-tasks](the-files-of-saved-tasks.md) | A saved value is used only while its tasks' files are still there. |
| [changes-of-skipped-calls](changes-of-skipped-calls.md) | Replaying a skipped checkpoint's changes, which calling-functions-again has replaced. |
| [nights-tried](nights-tried.md) | A new tester's killed and resumed nights, against unbroken runs. |
| [the-copy-of-a-submitted-folder](the-copy-of-a-submitted-folder.md) | A submitted job raises where its folder's copy would lose a file or hide data, and waits for its commands. |
| [submitting](submitting.md) | Nodes stand by for a submitted script and take turns through its run, so the head keeps nothing. |
| [jobs-and-history](jobs-and-history.md) | How a job ended, the history, killing a job, and the arguments of single tasks. |

## Memory and disks

| Page | Decision or finding |
|---|---|
| [writes-through-views](writes-through-views.md) | Make the mapping copy-on-write at the first stray write, rather than map each read. |
| [lineage](lineage.md) | Cut a history when the value is smaller than it, and otherwise pack it to disk. |
| [retained-values](retained-values.md) | Arguments and dropped `put`s are lineage too, with an exact total and estimated shares. |
| [large-calls](large-calls.md) | Large functions and exceptions are values in the store, and wide calls cost linear time. |
| [small-results](small-results.md) | Results of 1 KiB and more stay where they were made. |
| [spilling](spilling.md) | One address space for memory and disk, so that no read waits for room. |
| [disk-faults](disk-faults.md) | Check the copy that the reader sees, and give no value up for one failed read. |
| [who-dies-for-memory](who-dies-for-memory.md) | Idle workers go first, then tasks that can run again, and then the worker that is to blame. |
| [memory-killer](memory-killer.md) | Charge a task for its subprocesses, and count shared pages once. |
| [blocked-tasks](blocked-tasks.md) | Bound processes by ranking what blocked tasks wait for, not by killing them. |
| [owner-memory](owner-memory.md) | 150 bytes for each result, and back-pressure on a driver. |
| [memory-bounds](memory-bounds.md) | The figures for what must stay bounded, misses included. |

## Scheduling and sharing

| Page | Decision or finding |
|---|---|
| [scheduling](scheduling.md) | Owners push. Nodes pulling was built too, and tied. |
| [locality](locality.md) | A task waits for the node that has its data, and idle nodes steal tasks that share theirs. |
| [allocation](allocation.md) | The head allocates nodes to jobs. Each job deciding for itself was built too, and lost. |
| [accounts](accounts.md) | Priorities, shares and caps, pre-emption that loses no work, and chains that starved within a job. |
| [many-drivers](many-drivers.md) | Short tasks keep to the workers that they have, and a backlog queues on a few nodes. |
| [starving-tasks](starving-tasks.md) | Queue by job, divide the workers, and let a rebuild inherit what its blocked reader holds. |
| [sites](sites.md) | Keeping jobs and their data within a data centre, and what 80 ms costs. |
| [resource-options](resource-options.md) | GPUs and variables belong to a worker. Node affinity, and `max_calls`. |

## Speed

| Page | Decision or finding |
|---|---|
| [speed-at-0.3](speed-at-0.3.md), [figures-before-0.3](figures-before-0.3.md) | Each goal for speed with its roofline and its gap, and the figures of earlier releases. |
| [the-main-job-at-0.3](the-main-job-at-0.3.md) | The main job of 0.3.0 on 192 and 1,000 real cores. |
| [where-the-time-goes](where-the-time-goes.md) | The main job on 2,000 nodes with a core each: its limit, its tails, and what the machines waited for. |
| [where-the-time-goes-with-stretches](where-the-time-goes-with-stretches.md), [a-fleet-replaced](a-fleet-replaced.md) | The main job on 192 real cores after the owner's redesign, and a spot fleet that is replaced under a job. |
| [the-main-job-on-1000-cores](the-main-job-on-1000-cores.md) | The main job on 1,000 real cores, before the work on speed and after it. |
| [single-calls](single-calls.md) | A small download is listed only when it is wanted again, a short fetch is not reported, and a driver with memory to spare keeps its recipes. |
| [a-beat-on-each-link](a-beat-on-each-link.md) | Fewer reads and writes between a busy owner and its nodes, and the pace of a driver's loop. |
| [stretches-stay-whole](stretches-stay-whole.md) | Recalls and reports that do not split a stretch, and leases in place of pings. |
| [stretches-and-bundles](stretches-and-bundles.md), [owner-on-many-nodes](owner-on-many-nodes.md), [owner-threads](owner-threads.md) | Fewer entries and messages in the owner, its cost on 2,000 nodes, and its threads. |
| [the-check-in-a-container](the-check-in-a-container.md), [repeating-a-call](repeating-a-call.md), [a-task-that-changes-nothing](a-task-that-changes-nothing.md), [a-new-workers-start](a-new-workers-start.md) | The unchanged case in the caller and the worker, and the first call. |
| [a-shorter-call](a-shorter-call.md) | The caller's check without locks and in blocks, and the interfaces that had become slower. |
| [cost-of-the-check](cost-of-the-check.md) | One native check for each call, the kernel's list of written pages, and the first call beside a large package. |
| [baseline](baseline.md) | The first working commit, the latest, and Ray, side by side. |
| [main-job](main-job.md) | Each bottleneck of the nightly job in turn. |
| [what-bounds-speed](what-bounds-speed.md) | A true limit for the main job, and the profile of each goal that is missed. |
| [a-workers-loop](a-workers-loop.md) | A worker goes through a stretch without waking its node, and what a step still costs. |
| [wake-ups](wake-ups.md) | Outcomes left in shared memory, and polling for a lone call. |
| [task-cost](task-cost.md) | Fewer cache misses for each task, and a queue in which a busy node starved its peers. |
| [quick-pickles](quick-pickles.md) | Native pickles of plain data, classes that are pickled once, and workers that outlast a Dask graph. |
| [filling-the-store](filling-the-store.md) | The cheapest way to write to pages that another process made warm. |
| [driver-reads](driver-reads.md) | Cache a process's own small results, read ahead of reads in order, and commit pages before a writer needs them. |
| [spreading](spreading.md) | A large value flows down a pipelined tree. |
| [slow-imports](slow-imports.md) | Time a worker's imports, and preload on request. Forking each job's workers after its imports would gain little. |
| [other-shapes](other-shapes.md) | Fourteen other programs, against Ray. |
| The costs of [the fixes](cost-of-the-fixes.md), of their [second](costs-of-the-second-stage.md), [third](costs-of-the-third-stage.md) and [fourth](costs-of-the-fourth-stage.md) stages, and of [the redesigns](costs-of-the-redesigns.md) | The benchmarks before and after each. |

## Large fleets

| Page | Decision or finding |
|---|---|
| [fleet](fleet.md) | Thousands of nodes and hundreds of drivers, measured and simulated. |
| [quiet-nodes](quiet-nodes.md) | A node with little to do sleeps between heartbeats, and gets small shared inputs through one neighbour. |
| [four-thousand-nodes](four-thousand-nodes.md) | 4,000 nodes and 1,000 jobs on real machines, under faults |
| [ten-thousand-nodes](ten-thousand-nodes.md) | Relayed roster updates, the head's CPU, and 10,000 nodes in the simulator. |
| [load-on-a-hundred-nodes](load-on-a-hundred-nodes.md) | A load on 100 nodes, with small disks and slow links. |

## Batches, pools and Ray's interfaces

| Page | Decision or finding |
|---|---|
| [batches](batches.md) | `f.map`: submit every part at the call, and let a long one split itself. |
| [items-apart](items-apart.md) | Reference counts prove that an item of a batch is private, or it is copied. |
| [per-worker-objects](per-worker-objects.md) | A cache in each worker, and a queue for each object at the submitter. |
| [what-a-builder-leaves](what-a-builder-leaves.md) | A worker takes back the changes of builders whose objects a task lacks. |
| [process-pools](process-pools.md) | What an initializer sets lasts in its worker, and the rest follows the caller. |
| [each-call-once](each-call-once.md), [the-standard-pool](the-standard-pool.md) | A check follows each item, and a call that has had an effect is not repeated for any refusal. `Pool` is built on the standard library's classes. |
| [pool-of-one](pool-of-one.md) | A lost `Executor(1)` worker breaks its pool, and nothing else does. |
| [standing-in-for-ray](standing-in-for-ray.md) | Libraries that import Ray, its pool and serializers, and `tenure profile`. |

## Sending code

| Page | Decision or finding |
|---|---|
| [shipping-code](shipping-code.md) | Local modules travel by content hash, outside the store. |
| [verifying-code](verifying-code.md) | Verify a node's copy of the code in each worker, and let the kernel say when to look again. |
| [environments](environments.md) | How a job gets its own packages: what travels, who builds, and what that costs. |
| [a-jobs-packages-as-pinned](a-jobs-packages-as-pinned.md) | A job gets the packages that it pins. |
| [descriptors](descriptors.md) | Share a process with code that closes streams, dies of `SIGPIPE` and forks. |

## Operating and observing

| Page | Decision or finding |
|---|---|
| [identity](identity.md), [scaling](scaling.md) | Certificates and revocation, and machines that come and go with the waiting tasks. |
| [kubernetes](kubernetes.md) | The image and the chart, and what ran on real pods. |
| [paging-and-billing](paging-and-billing.md), [bills-as-sums-of-parts](bills-as-sums-of-parts.md) | Metrics, alerts and bills, and why each second is billed once. |
| [observing](observing.md) | Ask the owners when somebody wants to know, and send the head nothing. |
| [bounded-answers](bounded-answers.md) | Merge the nodes' answers as they arrive, and ask each only for what could still be kept. |
| [unread-output](unread-output.md) | Nothing waits for a log, and the owner reports a failure that nobody read. |
| [replay](replay.md) | Remember calls in rings that retain nothing. Compare the values behind a checkpoint's handles. |

## The layout of the code

| Page | Decision or finding |
|---|---|
| [core-layers](core-layers.md) | The core's layers, and one rule for running a task again. |
| [python-layers](python-layers.md) | The Python packages as layers, and the cycle that is left in the core. |
| [ci](ci.md) | One queue for all tests, with the other stages beside it. |
| [test-layout](test-layout.md) | Tests in folders by subject, each file with its own open cases. |
| [review](review.md) | The code, read as by its next maintainer: the core, and then all round it. |

## The simulator and the checks

| Page | Decision or finding |
|---|---|
| [simulator](simulator.md) | What it checks, what it excuses, the bugs that it found, and those planted for it. |
| [the-simulator-goes-on](the-simulator-goes-on.md) | A run goes on after a late check, plans are mixed, and seven excuses are counted. |
| [exemptions](exemptions.md) | Check reclaiming, waiting and kills while jobs run, and name and count every exception. |
| [seeds-and-exemptions](seeds-and-exemptions.md) | What nine failing seeds showed, and how four of the oracle's exemptions were tightened. |
| [outliers](outliers.md) | The rare timings in which a job was slow or a task waited, and what each showed. |
| [model-check](model-check.md) | The holding protocol in every interleaving. |
| [fuzzing](fuzzing.md) | Every decoder. |
| [audit](audit.md) | An independent attack on each promise, and verdicts on each test that was changed. |
| [independent-check-of-0.3](independent-check-of-0.3.md) | The recorded check of 0.3.0, with the verdict on each promise. |
| [checks](checks.md) | Every run of the independent check against the list of promises, the failed ones too. |
| [recorded-check-of-actors](recorded-check-of-actors.md) | A new tester's record of actors, generators and hand-over under faults. |
| [owed-checks](owed-checks.md) | The checks that 0.2.0 shipped without, as far as they have been run since. |
| [release-checks](release-checks.md) | The simulator, the model checks and the planted bugs before release 0.2, and what was not run. |
| [release-promises](release-promises.md) | The same check for 0.2, with batches, checkpoints, priorities, kept results and actors in its load. |
| [release-0.2](release-0.2.md) | Open bugs that were not listed, the earlier documents against this release, and the installs. |
| [state-and-copies-on-machines](state-and-copies-on-machines.md) | The rule for state, second copies and output files on real machines under faults. |
| [features-on-machines](features-on-machines.md) | Leases, checkpoints, history, accounts and batches on real machines under faults. |
| [actors-and-streams-on-machines](actors-and-streams-on-machines.md) | Actors, generators, orphans and sites on real machines under faults, and what a frozen node can spoil. |

## Second readings and leads

| Page | Decision or finding |
|---|---|
| [the-manual-read-back](the-manual-read-back.md), [tests-that-went](tests-that-went.md) | A newcomer's reading of the manual, and what became of each test that has gone since b2aa64cc. |
| [second-readings-for-0.3](second-readings-for-0.3.md) | The verdicts on the tests, judges and proofs that changed for 0.3.0. |
| Second readings of [calls](review-of-actors-calls.md), [the core](review-of-the-core.md), [undoing](review-of-undoing.md), [the namespace](review-of-one-namespace.md), [draws](review-of-draws.md), [saved runs](review-of-saved-runs.md) and [workers' ends](review-of-ends-of-workers.md) | The changed tests, the proofs, and the attempts to break each mechanism. |
| Readings of changed tests after [e24b8baa](review-of-changed-tests.md), [0da81b0d](second-review-of-changed-tests.md), [8cc904f1](third-review-of-changed-tests.md) and [9cc4dd78](second-reading-of-the-fourth-stage.md) | A second model's verdicts on the tests and judges that changed. |
| [review-of-replaced-tests](review-of-replaced-tests.md) | A second model's verdicts on the tests that the new rules replaced. |
| [review-of-leases-and-checked-copies](review-of-leases-and-checked-copies.md) | The same for leases and checked copies, and what new programs found. |
| [review-of-orphans-and-backups](review-of-orphans-and-backups.md) | The same for orphans and default backups. Why a winner waits until the driver has heard of its confined loser. |
| [review-of-the-shortcuts](review-of-the-shortcuts.md) | A search for wrong answers in the caches and native shortcuts, actors, generators and checkpoints. |
| [documents-against-the-code](documents-against-the-code.md) | Where the documents disagreed or were untrue, and which limits and looser judges still hide a bug. |
| [stated-limits](stated-limits.md), [control-groups](control-groups.md) | Known issues that no runtime can close, and the limits that control groups set. |
| [known-bugs](known-bugs.md) | Listed limits that were bugs, how each was mended, and one that is not. |
| [Unfinished mends](unfinished-mends.md) | Page watching, actors and resumed runs: what was built and left out |
| Leads on [links and disks](leads-links-and-disks.md), [silence](leads-silence.md), [values](leads-values.md) and [workers](leads-workers.md) | Suspected bugs, and what came of each. |
| [changes-to-c2763174](changes-to-c2763174.md) | The old changelog, with every changed default. |
