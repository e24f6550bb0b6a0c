# A doubted value is on its owner's node, or on two machines

## The problem

Testers lost ready results with `keep=True` in six ways while their owner lived ([leads-1](bugs/leads-1-slow-link.md), and scale-1 to scale-5).
In each the owner had no copy. The rule that two other machines stood in for it held when a result became ready, and each later event had its own way of breaking it.

## The design

1. **A result waits for its owner's link.** The race between that link and another machine, from [the earlier design](second-copies.md), is deleted with its queue and its timers. Only a lack of room sends a second copy elsewhere.
2. **One function restores the copies.** `seconds::is_protected` says whether a value would outlive any one machine, and `seconds::restore` acts on that after each loss, adoption, report and drop, and at the end of each effort. It tries again every 3 s, which covers joins. A draining node's first copy stays until that has been tried.
3. **A dropped value is looked after like a held one.** Its copies move to disk, and give way to a held value only if no other node will take them. Making them unevictable would have failed jobs that run today.
4. **Stores know which copies are irreplaceable.** Such a copy outlasts a slow disk, a drain and a verdict on its own node. A node that must give one up while the owner is silent finds an heir by itself. It knows where the other copy is, and two nodes that drain together go through the machines in opposite orders.
5. **An owner takes back a value that it had given up for lost.** It remembers the checksum. If a rebuild differs within 30 s of the loss, readers wait out that time for a copy to be reported.

## Options that were not built

| Option | Why not |
|---|---|
| Treat every orphan as irreplaceable. | A dead driver's plain results would stay in memory behind a slow disk, and every drain would move them. |
| Delay the rebuild of a lost doubted value. | Most such rebuilds match. Delaying only the error costs those nothing. |
| Keep a silent driver's last copy though a live job needs the room and no node will take it. | The driver is usually dead, and the live job would fail for 10 minutes. This loss remains, and the guarantees state it. |

## What went wrong on the way

The simulator's random plans rarely have a driver that is short of room, so `--small-drivers` was added. Its first sweep used 81 GB of memory. A full heir refused a draining node's copy twice,
and each refusal made the owner ask it again, so the messages doubled at each round trip. An heir now refuses once, and is not asked again for a second. That code is older than this change, but the sweep was not run on it.
`a_drain_does_not_ask_a_full_heir_again_and_again` takes under 2 s, and had not ended after 20 s without the fix.

The first version also looked each copy up three more times for its spill, which broke the limit on a turn's work in `a_store_fills_and_spills`.

## Checks

At rest the simulator now requires each such value to have a lasting copy on its owner's node or on two others, unless no further node has room. It does not tell machines apart, so only the tests with real processes check that.

| Plans | Seeds | Failed | Excused as `BothCopiesLost` |
|---|---|---|---|
| `--doubts`, before | 1,500 | 0 | 2 |
| `--doubts`, after | 1,500 | 0 | 0 |
| `--small-drivers`, after | 1,200 | 2 | 0 |

Both failures are waits. In seed 28 a task is queued for 23 s on a slow node whose outputs await their second copies, beside an idle node.
In seed 249 most nodes crash, both copies' nodes among them within 0.2 s. The reader waits 5 minutes for a verdict, which [the oracle should have allowed](bugs/seed-249-verdict-of-a-head-in-a-minority.md).

## The cost

A job that holds doubted results goes no faster than its driver's link can take them, until the driver has used its share of room. Nodes' disks hold dropped inputs that they used to discard.
The error for a value that has really lost both copies comes up to 30 s later. A drain fails if it has a silent driver's irreplaceable copy and no other node takes that.
