# S6: two simulator seeds that still fail (open)

**Open.** Both came at the end of a sweep of 60,000 seeds, and neither has been cut down to a script. So neither has a test: any change to the core may change what a seed does.

| Seed | What happens | Probable cause |
|---|---|---|
| 51797 | A chain of tasks stalls on a driver that has been declared gone, and still shows a provisional `OwnerLostError` 110 s later. So what it holds stays in memory for over 30 s. | The first task of the chain is never failed for good, and `stalling::patience` has no limit for a node that is not away. Why was not found. The oracle's check that a guess is withdrawn skips dead owners. |
| 57639 | A child that has inherited a strike is queued on a busy node for 5 s, while its parent's node is idle. | It keeps away from its parent's node as it should, and the oracle has not seen the strike. |

No value is wrong in either. Seed 53049, another wait of 5 s, stopped failing after a merge, and was not looked into.
