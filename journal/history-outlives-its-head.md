# A job's record outlives a head whose storage is away

## The problem

While the history's storage was away, records waited in the head's memory, and a driver left its last report with three nodes. A job was in no history if the head stopped
and its driver had been killed, or if the whole cluster stopped (known-13).

## Options

| Option | Outcome |
|---|---|
| Have a driver leave its first report with nodes too | Not built. It does not outlive a stop of the whole cluster. |
| Write every record to the head's folder first | Not built. It doubles the writes of a head whose storage is sound. |
| Write a record there once it has been due for half a second | Chosen. It has its own thread, since a mount that hangs blocks the one that saves. |

A head has no folder by default, so it then uses `~/.local/state/tenure`. A leading head saves what it finds there, unless the history has a final or a later record.
The files are records in format 2, so the history's format has not changed.

## What is left, and its proof

A job is still missing if the storage is away from its start, and the head's own disk and the nodes that had its last report are all lost before the storage is back.
Every copy is then gone. More copies only raise the number of faults that it takes. The one way to have none is to refuse to start a job while the storage is away, which would let the history stop the work that it records.
A standby on another machine does not see the first head's folder, so those records arrive when a head on that machine next leads. A job that starts within about a second of the head's death can be missed, as it can with sound storage. What tasks have printed is not kept here.

**Way round:** give the head a `--dir` on a disk that lasts.
