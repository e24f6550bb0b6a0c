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
