# arrival-7: One per-worker object undoes what another's builder has set

Found by a tester of the fixes to callers' values. Its kind is wrong answer (model-labelled). The release passes the test. It lost the earlier builder's entries instead of the later one's.

**How it showed.** Two builders write to one class attribute or global table of the script. A task that is given both objects silently reads `None` where the second builder had set 7.

**Cause.** `_per_worker.definitions.Definitions.save` keeps a copy of the classes and globals for each object, and `put_back` lets the first argument's copy win.

**Fix.** The definitions are saved after a task's last build. Objects whose builders have changed a common variable in separate tasks are built again, together.

**Test.** `test_one_object_does_not_undo_what_anothers_builder_has_set`.
