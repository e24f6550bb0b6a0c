# A saved value stands only while its tasks' files do

## The problem

A relaunch does not run a saved task, and nothing looked for that task's files. A tester found that the most ordinary start of a script, `rmtree(out)` and `makedirs(out)`, lost them all with no warning.
So did a header that the script writes anew, a plain task that clears a folder, and the fresh folder of a submitted script. Only a checkpoint's own function was watched, and not in native code (exits-41).
Whether a recomputed name had written files was guessed from the names in its code (`written_paths`, `only_computes`).

## The rule

Each call carries the number of its checkpoint, and passes it on to its children. A worker reports the files that such a task has written before its result counts, and the index stores them with the name.
A name whose files have changed or gone is computed again. That is version 4 of [the format](../docs/design/saved-runs.md).

## Options

Only the chosen ones were built.

| Question | Option | Outcome |
|---|---|---|
| Who notices a loss | The driver, by watching its own removals from `import tenure` on | Rejected. It cannot tell a task's file from last night's log, and misses a shell script that clears the folder first. |
| | The name, by looking for its files when it comes up | Chosen. It costs one `stat` for each file, whoever has destroyed it. |
| Which name a file belongs to | Every name that was saved after it | Rejected. One lost scratch file would cost the night. |
| | That of the task, which its call carries | Chosen. It adds one byte to a call outside a checkpoint. |
| A file that several names write | Each name must find it as that name left it | Rejected. Tasks that keep a status file would all run again. |
| | It must exist, have what was appended, and not have been rewritten by this launch | Chosen. A script that reads such a file between two names still gets the last one's contents. |
| How to compare | A checksum of all of it | Rejected. Each output would be read twice more. |
| | Its size and time, or else a checksum of its last 64 KiB | Chosen. A large file that was written anew counts as changed, unless it has also grown and has the same bytes at its old end. A second reader found that (resume-51), and version 5 mends it. |
| A database | Read its header to recognise it | Rejected. Closing a file ends its process's locks on it, which would let two writers corrupt it. |
| | Python's audit event for `sqlite3.connect` | Chosen. It need only exist and not have shrunk, so a table that the script drops is not seen. |
| Inputs | Compare every file that a task reads | Rejected. A run is not a cache, and a feed that others write would cost the night. |
| | Compare those that the launch itself has written, if the next launch writes them too | Chosen. The driver reads each such file once for its checksum. |

The same reports say whether a name's tasks have replaced a file, run a command or used a socket in this launch. That replaces both guesses from code.

## What it costs

A task under a checkpoint that writes a file waits for one answer of the driver's, which needs that process's interpreter lock.
A submitted script whose tasks write into its own folder has those names computed again in each launch, since each launch has a fresh folder.

A function that prints to a report is called again, unless its own thread has sent a request. So one whose native library sends on a thread of its own, as a Kafka client does, repeats that request.

## Version 5

| Row | Cause | The rule now | Rejected |
|---|---|---|---|
| resume-51 | The last 64 KiB of a file stood for all of it. | A file that has grown is kept only if every byte that the tasks wrote or appended has its checksum. A large file that was written whole has none, and must keep its size and time. | A checksum of everything up to the end of each append, which is quadratic for a shared file. |
| nights-53, a child | Nothing said that a task had left one. | A checkpoint's task that has submitted anything asks its node whether a child is unfinished. If so, a relaunch computes the name again. | Making the parent wait, which would hang on a child that is meant to outlast it. |
| nights-53, an exit handler | Only the driver knew whether a worker had done its exit work, and the driver had died. | The name records the worker, which writes an empty file to the run once its handlers have succeeded. With no such file, the name is computed again. | Computing all such names again. After the commonest fault, the driver's death, the handlers do run, so that would double their rows. |
| nights-55 | A task has the variables of the code behind its handles as they are at its call, and no digest had those. | They are inputs. The runtime's record of each handle says which they are. | Reading all the script's classes at each name, which is slow, and would compare classes that no task is given. |
| resume-53 | In formats 1 and 2, a result that a function gave to a nested name counted by its value. Version 3 counted it by a name, so the two never agreed. | In such a run it still counts by its value. If the function around it has run its tasks again, a difference is no reason to refuse. | |

A job with an exit handler that only tidies up now pays for that in a relaunch after a lost machine, as it does at `shutdown` (exits-42).

| Row | The rule now | What it costs |
|---|---|---|
| nights-51, a file that the script reads | The index notes that the script has read a file, under the name that had last written it. That name must then find the file as it left it. | A script that reads a status file between names has those names computed again. |
| nights-52 | A name whose tasks have read files waits for the plain tasks among its inputs before those files are compared. A command may read the files that it names. Once an input differs, all later names are computed again, since a worker may have cached it. | One differing input costs the rest of the night, and not only its reader. |
| names-52 | A saved value has the way to each part that it shares with a module, and to each view of a global array. The runtime's own search finds those ways, so the saved runs' copy of that search has gone. | The kinds of step are now part of the format. |

What is left of nights-51 and nights-52 is what a command or a database does. Two ways to see a command's files were rejected by reasoning.
`ptrace` breaks debuggers and sanitizers in the command. A seccomp listener would make every `open` of every command wait for the fork server, and fail with `EINTR` as in remains-6.
Comparing each SQLite table's last row was rejected too. A wrong finding there runs the inserts again, and so doubles them.

## The last pass, with the format frozen

Each row was first sorted into what a small rule mends, what has a proof, and what stays a bug. Every new case was seen to fail first, except those that guard against a needless recomputation.

| Part of a row | Outcome |
|---|---|
| nights-51: a plain task reads a file that a later name rewrites | Right. In a job with a run, plain tasks and actors report the files that they read, and that counts as the script's reading. |
| nights-52: a worker has cached an input for a plain task | Right. Such a file counts as read by the next checkpoint that the worker works for, and by any earlier one that follows. |
| nights-51, nights-52 and known-6: a command names its file by `$VARIABLE` | Right. A command's variables are expanded before its words are taken for paths. |
| nights-51: the script empties an SQLite file | Right if no row is left, since no insert can then be doubled. This is a narrow rule. It misses a file with a second table, and one in WAL mode, whose time does not show a task's write. A count for each table would do, and needs a new format. |
| nights-51 and nights-52: rows in a server | No runtime could do better. A second reader accepted [the proof](second-readings-for-0.3.md). |
| resume-42: a function sets a file's mode, owner or time | Right. Those audit events are now a change. |
| A command's other files (known-6, callers-8, nights-51, nights-52) | They stay bugs. A runtime that traced its commands would see them, so there is no proof. Judging a command's patterns by their text was rejected by reasoning: `cd /data && ls *.csv` would raise for the driver's own files. |
| resume-52 | It stays a bug. Replaying the lines would be right, so there is no proof. Calling the function again would repeat the downloads and inserts of any script whose log is opened with `"w"`, and have all later names computed again. That is worse than a report which lacks lines. |
| nights-54 | Its patch skips a function that has written a file, which rule 1 forbids. It was not run. |

From reading, a cached input is still missed if the worker cached it for a later name, or for one that was never saved. Reporting each name's inputs for every earlier name would mend the first, and is quadratic if tasks run in reverse order.

**Wrong guesses.** The first version counted a plain task's SQLite file as an input, since the hook that tells databases apart came only with the first checkpoint. A relaunch then doubled the rows of saved tasks.
`a_plain_task_reads_the_database_of_saved_tasks` failed for that before it was mended.
The rule for an emptied database first went by the file's change time, which a copy of the run's folder renews. The sample of version 4, whose task only makes a table, failed for that. It now goes by the time of modification.

**The cost** falls only on jobs with a run. These are seconds for 30,000 plain tasks on three workers, the first and the second time in one job, in single runs.

| | No run | With a run |
|---|---|---|
| Empty tasks | 0.33 and 0.17 | 0.43 and 0.21 |
| Tasks that read one small file | 0.40 and 0.30 | 0.60 and 0.66 |

A plain task that reads a file which is newer than the run, and which its worker has not reported, also waits for one answer of the driver's.

### Variants of the stored files

A claim, a claim with its copy, a segment and a lease were each rewritten in ten ways, as editors and copies in text mode do. None gave a wrong value or a crash. A copy or a lost lease made no difference.
With no copy, the six changes to line ends and spaces gave only "is damaged", and the advice to prune the run. That message now names the cause. The files are still refused, since such a copy changes the pickles too.
