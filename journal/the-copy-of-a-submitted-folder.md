# The copy of a submitted folder

A submitted script runs in a copy of its folder, on one node's own disk. A tester found three ways in which that gave another result than a shell does, with status 0:
[steward-1](bugs/steward-1-files-of-a-submitted-scripts-tasks.md), [steward-2](bugs/steward-2-left-out-data-is-taken-for-none.md) and [steward-3](bugs/steward-3-pipe-of-a-submitted-script-is-cut.md).
The third now gives the right result. The first two raise, since the copy cannot stand for a folder that all machines share. The alternatives below were weighed, and none was built.

| Alternative | Why it lost |
|---|---|
| Carry a task's files back to the script's machine. | Appends from several machines would have to be merged, and a task on a third machine would still not see the files. |
| Unpack the folder in the run. | A run may be in a bucket, or there may be none. Scratch files would use up the room of checkpoints. |
| Put an unreadable placeholder at each ignored file, as for a package. | Ignored files are mostly old outputs, which the script must be able to write again. |
| Wait for the script's whole process group. | A script that leaves a server running would never end. |

A write is judged as its task ends, and not as it happens, so that a scratch file may come and go.
A listing is judged by the rule that unsent data already had: it raises if it would have found a name that is not there.
