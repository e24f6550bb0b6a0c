# morrow-8: an import's thread that polls with `time.sleep` delays `shutdown` by 15 s

**Found by** a tester of the fixes to saved runs.

**How it showed.** A module starts a thread that is no daemon, polls with `time.sleep`, and is stopped only by the driver. `shutdown` takes 15 s and warns, where 1acf5991 took under a second. It is a regression since 1acf5991.

**Cause.** `_Rounds.is_polling` knows only waits for a `Condition`.

**The fix.** None has been built. A thread that sleeps and has written nothing may be sending its rows to a server at a limited rate, or putting them in a buffer. Not to wait for it would lose those rows again (old-2), which is worse than a wait and a warning, so that fix stays.

**Test.** `an_imports_thread_that_only_sleeps` in `tests/resuming/test_sound_scripts_across_relaunches.py`.
