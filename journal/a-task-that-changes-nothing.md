# A task that changes nothing

**The problem.** A worker spent 33 to 52 µs of CPU on an empty task, and 18 to 21 µs on an actor's call. We counted what it did, since counts do not depend on the machine's load.

| For each | Task before | Task now | Actor's call before | Actor's call now |
|---|---|---|---|---|
| Python frames of the runtime | 57 | 0 | 32 | 5 |
| The same, if the result is a small tuple or dict | 15 more | 0 | Not counted | Not counted |
| System calls, apart from its messages | 8 | 5 | 6 | 3 |
| The same, in a job with shipped files | 10 | 7 | 6 | 3 |
| Messages in and out | 1 and 1 | 1 and 1 | 1 and 1 | 1 and 1 |

`tests/state/test_fast_path.py` fails if a frame, a system call or a message is added. The check of state has to stay exact, so no option below samples it.

## The options

| Option | Result |
|---|---|
| Check once for a run of like tasks | An earlier trial reached 11 µs. It is not exact: one task may set a variable and the next put it back. Rejected. |
| Keep one task's scope open for the next task of that function | Not built. Functions that alternate, as in most chains, would gain nothing, and an idle worker would be inside a task. |
| **Let each step list the signs under which it has no work** | Chosen. See below. |
| Detect that no Python code of the runtime has run | Not built. It would need no lists, but only a profile hook shows it, and that slows the task's own code. |
| Detect that the task has made no system call, with `PR_SET_SYSCALL_USER_DISPATCH` | Not built. It would save about 2 µs. It sees only one thread, and it kills a process whose signal handler blocks `SIGSYS`, as Go's do. |

## How it works

After a function's second task in a worker, Python builds a `FastPath`. That has the few variables which the steps set, and three sets of signs. Native code swaps those variables in, calls the function, checks the signs once, and swaps them back.
If a sign fails, Python's steps finish the task as if they had begun it, and the path is built again at the 2nd, 4th and 8th slow task, and so on up to every 64th. Each function has its own path, so functions may alternate.

The steps that belong to the process have their own signs: waiting for threads, flushing files, announcing exit work, random streams, and an actor's check. So a task that keeps a log or seeds a generator pays only for that step.

These tasks always take Python's steps: a rebuild, a generator, a confined attempt, a pool's call, and one whose arguments bring the script's classes or functions. So does every task in a worker whose builders have changed the script's variables.

## What each change gains

These are single runs on four cores of a machine with a load of 20 to 100, in a build without LTO. The other threads' CPU moved by up to a third between runs, so trust only large differences.

| The worker's CPU, in µs | Before | After |
|---|---|---|
| An empty task, with the fast path and one `poll` in place of `eventfd` and `close` | 33 to 52 | 17 to 21 |
| An actor's call, with skipped steps, no coroutine, and one look for subprocesses | 18 to 21 | 9 to 11 |

Objects as arguments and built-in results were counted and not timed. A task with an array as its argument went from 48 frames to 1.

### On a quiet machine

These are release builds on 32 cores, in three alternating runs. The later commit also has the changes to the caller and the owner, so only the worker's rows show this page's work.

| | b8741519 | 1d18fbc3 | Goal |
|---|---|---|---|
| A worker's median CPU between two empty tasks that read the clock, in µs | 61 (59 to 112) | 13 (12 to 20) | 10 |
| Its thread's CPU for each of 200,000 empty tasks on four workers | 40 (39 to 44) | 23 (20 to 33) | |
| Those tasks, a second | 94,000 (87,000 to 98,000) | 151,000 (111,000 to 173,000) | 400,000 |
| An actor's CPU for each call, in µs | 19.5 (18.2 to 20.2) | 6.7 (6.4 to 7.0) | 4 |
| Pipelined calls of an actor, a second | 50,000 (48,000 to 54,000) | 138,000 (134,000 to 146,000) | 250,000 |
| A worker's CPU for a step of the main job with 0.2 ms steps, beyond the bare step | 172 (142 to 230) | 87 (75 to 94) | |
| A worker's CPU for each task beside 200 modules, with `TENURE_WATCH_PAGES=0` | 402 (366 to 923) | 253 (246 to 263) | 100 |

**Every goal is missed.** The second row probably includes polling for the next task, since four workers could run twice that rate. That was not measured.
The old commit's last row is far below the 7 ms that an earlier study measured on a busy machine.

## What stands in the way

Of 21 µs for a task in one profile, the signs took 5, the kernel 6, and seeding Python's generator 1. Serialization, copies and locks had the rest, with no function over 0.4.
The five system calls read the umask, the lowest free descriptor, the output pipes, the live children and the reaped ones. Native code can change each without Python hearing of it, so an exact check needs them.

An actor's call passes through four threads, and 250,000 a second needs each under 4 µs. On the quiet machine the worker took 6.7 µs, the owner's loop 4.7, the caller 3.7 and the host's loop 2.1.
So the worker is the bound, and the owner is next. In a profile on the loaded machine, a fifth of the worker's time was system calls and over a quarter was Python. The owner's 9.9 µs there were flat: 3.1 µs for the answer, 1.6 for the submission, 1.6 for sending, 1.4 on the link, and 0.5 for the read. Its look-ups by sequence number are 1.7 of that. **That path was profiled and not changed.**
It needs a run of calls as one entry, as [stretches](../docs/design/stretches.md) are for tasks.

Beside a package of 200 modules without `userfaultfd`, a task took 210 to 240 µs on the loaded machine. The worker asks the kernel once for each task, and that question with the pages it then reads was about half of the time.

## What went wrong

- **The first version leaked a change.** A function whose globals could not be put back got a new path at once, because its sign recorded `is_spoilt` as it was. An existing test found that 17 minutes after it had landed.
  A sign that records "as it is now" needs a test that now is sound. The others were read again for the same fault.
- **Any environment variable that a function had set kept every task off the path.** The test of frames showed it, because the test runner sets some.
- **A result's finalizer could change a module after the check**, and later tasks saw that. This bug was older. The result is now dropped first. On the fast path so are the arguments.
  Python's steps need those until the check has ended, so it is repeated if one has a finalizer or a weak reference. An object that only an argument's closure holds is not looked for.
- The signs are a second description of the steps, and are kept equal by hand. A step that gains new state and no sign is skipped silently.
