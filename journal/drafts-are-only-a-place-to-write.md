# A draft of `tenure.output` is only a place to write

## The problem

A draft lies in a private folder, two levels below its output. That folder imitated the output's. `_DraftPath` guessed from a
name, and from whether the block had read the draft's stem, whether a file was scratch or an output. It merged two folders in
`glob`, and an audit hook refused other listings in Python. Three rows came from the gaps: quants-13, desk-33 and traders-3.

## The rule

The private folder imitates nothing. `parent`, `parents` and `with_name` are those of the final path, so they mean what they
mean in a program without `tenure.output`. A block that leaves another file in the private folder, or lists it while there are
files to miss, raises and publishes nothing.

## Options

| Question | Option | Outcome |
|---|---|---|
| `with_suffix` | The final path's | Rejected. A scratch `trades.csv` for `trades.parquet` would replace the user's file (remains-4). |
| | Always raise, as the study proposed | Rejected. It refuses the common writer that renames `path.with_suffix(".tmp")` to its path. |
| | A scratch file, which raises if the output has a neighbour of that name | Chosen. A read of an absent neighbour is right, a read of a present one raises, and a file that is left raises. |
| Seeing a listing | The folder's access time | Rejected. It sees nothing on a `noatime` mount, and another writer's reset of the outer folder's time would cause false errors. |
| | An inotify instance for each block | Rejected. Closing one took 4.1 ms, as the mean of 50. |
| | Instances that are kept | Chosen. Adding and removing a watch took 9 µs. |

A search from above lists the private folder too, and must not fail a writer. It lists the outer folder first, so a listing counts only if the
outer folder had none. The first version removed the outer watch first, and `find` in a loop failed a block within 500 tries. The outer watch
now begins earlier and ends later.

## What it costs

A side file that a writer makes beside a plain copy of the draft's path used to be published, or dropped with a warning. It now raises.
So does SQLite with `journal_mode=persist` or `truncate`, until the program switches back to `delete` before closing. So does a
library that lists the folder which it writes to, if the output has neighbours.

## What is left

A listing goes unseen if another machine makes it, if the kernel refuses inotify, or if something lists the outer folder during
the same block. These are cases of the first limit below.

### Proof: a plain copy of the draft's path (traders-3)

A draft must be a path that any program can open, so it is a string. Two programs are given the same string S. Both test whether
`dirname(S)/x.csv` exists, and then write S. One is a writer that looks for its own scratch or side file, and needs "no". The other looks for an
override beside the output, and needs "yes". Their system calls are the same, so raising would refuse the first, and every writer that probes as
SQLite does for its journal. The only answer that suits both is the one that they get without `tenure.output`, where `dirname(S)` is the output's folder.
Then S is in that folder. It needs the output's suffix, by which writers choose a format, so another task's `*.csv` counts it: measured with
`pathlib` and Polars, that gave 2 files for 1. Links to the neighbours have the same fault one level down, since `**/*.csv` would count every neighbour twice.
A private mount could give each process its own view, but an unprivileged process may not have one, as in a default container.

**Way round:** make other paths from the final path, or from `draft.parent`.

### Proof: a search of hidden folders (attempts-4)

A writer needs a path that ends in the output's name, and a rename is atomic only within one file system. So while it is written, the draft is a
named file on the output's file system, and a search from that system's root finds it. If the output's folder is that root, or the only one that
the user may write to, no other place exists. A draft on another disk has to be copied in, and the copy is again a named file that `**/*` finds
half written. Only `O_TMPFILE` has no name, and NFS lacks it. A folder that cannot be listed hides nothing from root, and made Arrow and Polars raise.

A draft on the node's own disk, copied in under a name with no suffix, would narrow this to readers that take every file. It writes each
output twice, and fails for one that the node's disk cannot hold.

The second reading agreed only for file systems that lack `O_TMPFILE`. On others, a draft on the node's own disk could be copied in with no name until it was whole.

**The second proof answers that.** `tenure.output` must give out its path before the block has done anything, so it cannot depend on what follows. Two programs make the same call, for a file in the top folder of a large
volume. The first writes more than the node's other disks and its memory can hold, as a job on a small machine with a large shared volume does. The second writes a few bytes while a reader searches that volume.
The first needs a path on that volume, and the second needs none that a search of the volume finds. These are the ways to try for both:

| The draft is | What defeats it |
|---|---|
| A named file on the volume | The search finds it. A folder that cannot be listed hides nothing from its owner's `chmod` or from root, and made Arrow and Polars raise. |
| A file elsewhere | The first program runs out of room. |
| A link from elsewhere to a file with no name on the volume | A writer that creates with `"x"` fails, and SQLite cannot resolve the link. One that writes a scratch file and renames it to the draft fills the other disk. |
| A file elsewhere, and one on the volume when the task is run again for lack of room | The second attempt's draft is found by the search, in a third program that does both. The driver's own blocks cannot be run again. |
| A private mount | An unprivileged process may not have one. |

**A third reading accepted that only in part.** The fourth way gives both programs the right answer. So the limit is an output that the node's other disks cannot hold, a driver's block, or a file system
with no `O_TMPFILE`. A task's small output could be hidden, at the price of writing it twice, and that stays a bug.

**The third proof is for small outputs.** The fourth way assumes that a block which gets a draft on the node's own disk either works or fails. It can also be silently wrong.
A draft is a path beside the output, so every machine and container that has the output's folder can write it. One block writes a header, and then has rows appended to the draft by a command over `ssh`, by a database server, or by a
container that mounts only the shared volume. Where that path is absent, the helper fails behind a shell, or makes the folder on its own disk. The block then ends normally, nothing on this node has failed, and the header alone is published.
A second block writes the same header itself while a reader searches the volume. Both have made the same call before they get their paths. The first needs a path on the volume, and the second needs none there.
Starting on the node's disk and running again on the volume whenever the block uses a command or a socket gives the first its answer, but repeats its side effects, and shows the draft of a third block that only runs a local command.
So a block that uses neither a command, a socket nor a child task could be hidden, if all others were run twice. That doubles the work of each ordinary task which writes with a command, and a task with `max_retries=0` may not run twice at all.
A second reader accepted this proof.

**Way round:** skip hidden folders.

## Tests that changed

| Test | Change and reason |
|---|---|
| `a_file_that_is_named_after_a_draft_can_have_an_output_of_its_own` | It uses `with_name`. Its old program, with `with_suffix`, is in `a_file_that_is_left_beside_a_draft_is_not_silently_dropped`, and raises. |
| `a_database_that_has_been_closed_is_published` | The modes that keep a journal switch back before closing. |
| `a_listing_that_would_miss_the_parts_publishes_nothing` | It lists `os.path.dirname(draft)`, since `draft.parent` is now right. It gains a command. |
| `a_scratch_file_beside_a_draft_replaces_no_other_file` | The file is still kept, and the block now raises. |
| `a_report_with_a_folder_beside_it_can_be_written` | The folder is now really beside the output, so the second night needs `exist_ok`. No error is suppressed, and the figure must be there. |
| Three that inspect the private folder | They find it through `Path(draft)`. |
