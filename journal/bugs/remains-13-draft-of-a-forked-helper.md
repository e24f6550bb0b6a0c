# remains-13: the draft of a failed task's forked helper stays (open)

**Found by** a tester of the fixes to lost attempts. Its model-labelled kind is "wrong answer".

**How it showed.** A task fails for good while a process that it has forked has a draft. A reader that searches the folder then gets a sum of 5 for 0. The release has this too.

**Cause.** `note_draft` in `worker/footprint.rs` ignores a forked process, so the node does not know of the draft.

**Proposed fix.** Let a forked process record its drafts in the worker's footprint.

**Test.** `test_the_draft_of_a_failed_tasks_helper_is_removed`.
