# remains-13: the draft of a failed task's forked helper stays

**Found by** a tester of the fixes to lost attempts. Its model-labelled kind is "wrong answer".

**How it showed.** A task fails for good while a process that it has forked has a draft. A reader that searches the folder then gets a sum of 5 for 0. The release has this too.

**Cause.** `note_draft` in `worker/footprint.rs` ignores a forked process, so the node does not know of the draft.

**Fix.** Forked processes record up to 256 drafts in the worker's footprint. The node removes those whose locks are free, so a daemon keeps its own. A helper that runs a new interpreter has no footprint, and its draft goes when the file is next written. No cost was measured.

**Test.** `test_the_draft_of_a_failed_tasks_helper_is_removed`.
