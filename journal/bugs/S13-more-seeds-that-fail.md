# S13: simulator seeds that still fail (open)

Of seeds 4,000 to 64,000, 14 failed, and one of those has been mended. No value is wrong in any. None has a test, since any change to the core may change what a seed does.

| Seeds | What happens | What is known |
|---|---|---|
| 26259, 51663 | A handle of a driver that is back from a verdict reads as `OwnerLostError`. | In the first, it came of a name that was loaded after its result had been freed, and was returned by a task. So the error should be `ObjectFreedError`. The second has the same refusal, and was not traced. |
| 56758 | An innocent task gets `NodeCrashedError`. | Four of its nodes crashed under it by chance, as in [L8](L8-innocent-tasks.md). |
| 42370, 45671, 47673 | A worker is killed for no reason that the oracle knows. | Not looked into. |
| 20277, 42153, 53049, 62238 | A ready task waits beside an idle CPU, for 5 s, or 22 s in the last. | Not traced. |
| 20849, 57438 | A few entries, or 3 KB on disk, are left at the end. | In the first, they are retained for a sleeping task. |
| 4759 | The head withholds verdicts while it misses only three paused nodes. | Not traced. |

## Planted bugs

Of the 91 that name a case, 44 were planted again, and 34 were found. Six were run against the wrong tests or gave no result. These four were **missed** by their cases, and it is not known since when:

- A stray thread's call is the child of whatever task its worker has.
- An audit's late denial removes a newer copy.
- Sick nodes: a retry may go back to the node on which it failed.
- Sick nodes: a task with no retry left does not wait for a refund.
