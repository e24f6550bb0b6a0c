# S6: two simulator seeds that still fail

**Open.** Both came at the end of a sweep of 60,000 seeds, and neither has been cut down to a script. So neither has a test: any change to the core may change what a seed does.

| Seed | What happens | Probable cause |
|---|---|---|
| 51797 | A task that nothing holds is stalled on another owner's task, which is stalled on a driver that never returns. It does not sleep, so what the two hold stays in memory for over 30 s. | Its node does not know of that driver's verdict, and `stalling::is_away` is then false. |
| 57639 | A child that has inherited a strike is queued on a busy node for 5 s, while its parent's node is idle. | It keeps away from its parent's node as it should, and the oracle has not seen the strike. |

No value is wrong in either. Seed 53049, another wait of 5 s, stopped failing after a merge, and was not looked into.
