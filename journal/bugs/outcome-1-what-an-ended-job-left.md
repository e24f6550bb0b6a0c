# outcome-1 to outcome-8: mistakes in what an ended job left

A tester of the fixes of [outcomes](operator-2-an-outcome-was-inferred.md), [files](operator-25-a-scripts-files.md), [logs](operator-5-logs-were-fetched-too-late.md)
and [modes](operator-16-stored-files-were-open.md) found these. All but outcome-7 came from those fixes. The tests are in `tests/operations/test_aftermath_of_jobs.py`.

| Id | How it showed, and why | Fix |
|---|---|---|
| outcome-1 | A standby that missed an outcome to a prune listed the job as running for good. | A job whose files are gone is not running, nor is one that any agent has seen end. |
| outcome-2 | A file that was saved early blocked, or later deleted, a folder of its name, and the reverse. | What is in the way is removed before the write. |
| outcome-3 | A failed script's deleted file stayed among its saved ones, since only a success dropped such files. | They are dropped unless the node is stopping. |
| outcome-4 | `tenure logs` did not say that lines were gone once they had been saved, or trimmed from the history. | An answer for all jobs counts saved lines as not kept. Trimming leaves a line, which every task's log shows. |
| outcome-5 | A new shared folder replaced another writer's empty one, whose write then failed. | That write starts again. Renaming without replacing was not chosen, since NFS lacks it. |
| outcome-6 | A script's success closed the run of its subprocess that had raised. | A process that dies of an error withdraws its note. One that is killed, or calls `sys.exit(1)`, still does not. |
| outcome-7 | `logs -f` of a pruned job hung. | It says that the output is gone. |
| outcome-8 | `wait NAME --run LINK` found no job. | Real paths are compared. |

The files of a job with no run had also moved into the node's folder, and so went when the node stopped. They now go to a private folder in the temporary one.
