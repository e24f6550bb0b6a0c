# Bills as sums of parts

## The problem

A tester made `tenure usage` wrong in eight ways, and it exited with 0 each time. A bill was a maximum of running totals. That is right only while every total
keeps its name and never starts again, and while somebody who knows it is there when a head asks. Each of those failed in plain use or after one fault.

## The rule

A job's bill is the sum of its *parts*. A part is one node's work for the job, and is named by the node and a number. Its totals only rise, so a head may hear it twice, late, or from another node.

- **A node keeps a part until a head has saved it** (`crates/node/src/tallies.rs`). It asks for a receipt once the driver is dead, or once it is leaving. If the driver comes back after that, a new part begins.
- **A node describes the job**, so a head can record and bill a job whose driver it never hears. The head's guard learns a paused job's user in the same way.
- **A node that leaves with no receipt gives its parts to three others**, by the path that drivers use for their last reports.
- **A record keeps its parts for good**, so any later head can tell new work from old. That, and the mark that pruning leaves, make format 4.
- The table of names is only for people. No bill is worked out from it.

## What was not chosen

| Design | Why not |
|---|---|
| Nodes send increments, each with a number | A record would need every number, or an order that a passed-on report cannot keep. |
| One part for each node, kept for ever | A driver that is silent may never come back, and a node would keep every such job. |
| An account for each hour | The only change of account comes from `[accounts.default]`, and a job that keeps its first account is easier to explain. |
| A draining node uses the core's `Leaving` message | It would change verdicts and the simulator's runs, for the sake of one gauge. |

## Cost

A finished record has about 80 more bytes for each node that ran its tasks. Each such node sends one more report, and gets one receipt. Each ended attempt costs one more look-up in a hash table.

## What is left

A node that dies takes its unreported seconds with it, and the bill does not say so. Those are its last 2 s, or all since the last save if the head stops too.
The same holds if every node leaves while there is no head for over 60 s.
