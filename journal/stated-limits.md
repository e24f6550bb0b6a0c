# Known issues that became stated limits

An issue that no runtime can close is of more use in [the guarantees](../docs/guarantees.md#the-exceptions), with its reason and a remedy, than in a list of bugs. Its test then
requires the stated behaviour, and is no longer expected to fail.

| Issue | Why nothing can close it | Its test |
|---|---|---|
| [P1](bugs/P1-two-holders-of-one-licence.md) | A parent that stops waiting may use its licence, wait again, or cancel its child. | `…does_not_share_its_licence` was expected to fail if the child started in time. `…runs_beside_it_on_one_licence` has the same two waits, waits for that start, and requires the overlap. |
| [K14](bugs/K14-verdict-that-nobody-heard.md) | A verdict that was never announced leaves the same records as one that was acted on. | `a_verdict_that_was_saved_but_never_announced…` was expected to panic. It has the same script, and requires that this node alone is buried, once the head is back. |
| [K40](bugs/K40-put-on-a-damaged-disk.md) | A `put` that returns before a second copy exists has one copy and no recipe. | Unchanged. `a_value_that_is_damaged_just_after_a_read…` requires the error, and no wrong value. |

## A load that its owner has not confirmed

[K13](bugs/K13-load-that-gives-up.md) and [R24](bugs/R24-suspended-machines.md) stay open. No runtime can keep the value, since its owner cannot tell a loader that is cut off from a dead one.
But `pickle.loads` could raise `OwnerLostError` when it gives up on the owner, in place of returning a handle. No live handle could then be freed, and `owner/results/names.rs`,
`borrows/loaded_names.rs` and the message `Unconfirmed` could go. This was reasoned about, and not built:

- It trades one explicit error for a far more common one. Today a load during any silence of 8 s or more reads right afterwards, unless the owner lets go and the cut lasts minutes or the value is huge.
  With the change every such load fails, and so does the unpickling of whatever contains the handle. That undoes most of [L6](bugs/L6-names-of-silent-owners.md).
- The documents promise a handle, whose `get` raises. The clients of `acceptance/chaos.py`, `acceptance/audit.py` and `check/` all call `pickle.loads` with no handler.
- In a task, that error would have to be provisional, or a pause would fail the task for good. Only reads mark an attempt in that way today.
