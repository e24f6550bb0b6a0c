# A load that gives up holds nothing

`pickle.loads` asks a handle's owner to list the new holder. If the owner was silent for 8 s, it returned the handle all the same. The value could then be freed under a live handle (known-5).
Earlier fixes had narrowed that: owners kept named values for late holds, and revived them. Values were still lost when a disk was full.

## The rule

A load that is not answered in 8 s gives a dead handle, whose use raises `OwnerLostError` and says to unpickle it again. A driver's `get` tries the name again by itself.
`wait` and `as_completed` raise that error too. At first they returned the handle, though its task might be running, as [a second reader](review-of-the-core.md) found.
A task whose load has given up is discarded, and runs again once the owner is back. Code with state cannot run again, so it waits, and its caller is told in time.

Owners keep nothing for late holds. `owner/results/names.rs`, `borrows/loaded_names.rs`, two messages and the oracle's `names.rs` are deleted.

## Cost

A name that is loaded behind a cut of over 8 s used to keep its value in most cases. Now it never does, and the result is freed if nobody else holds it. The program is told so by an error.

## Tests that changed

| Where | Change |
|---|---|
| `cases/covers.rs` | The cases that required `…keeps_its_value` now require that the load gives up, wherever the owner lets go. Two that pinned the revival of kept values are deleted. |
| `cases/remainders.rs` | Five cases of loads that gave up are merged into those. |
| `cases/silent_drivers.rs` | Five cases keep their programs, and require that no handle is left to be freed. |
| `test_handles.py` | Two are restated in that way. Two are new, for a task and an actor. |
| `test_handles_behind_a_cut.py`, `test_machines.py` | The handle must give its value or be dead. Before, it had to give its value, so **these are looser**. |
| `…third_driver_has_a_verdict_too` | It required one repeat. It now requires exactly one more for each load that gave up. |
| The planted bugs | The one for kept names is replaced by one that keeps the outcome of a task whose load has given up. |

## A driver loads the name again at each use

The recorded check found that only `get` tried the name again, and only for itself. After the owner was back, `f.remote(h)` and `wait([h])` still failed for good with an error that said "not confirmed", which the contract forbids (record-51).
Every use in a driver now loads the name again, and the handle takes over that load's hold or refusal. `f.remote(h)` raises while the owner is still silent, so that no task fails for good.
A result that was freed meanwhile gives an `ObjectFreedError` with its own message. Two fault tests tell a dead handle from a live one whose result was freed, so they now match that message's cause and not its remedy.

What is left is a handle that went inside a task's argument during the silence. That task keeps the dead handle in every attempt.
