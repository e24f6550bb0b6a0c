# handover-5: No name is saved while a submitted job's storage is away (open)

A tester of the fixes to saved runs and submitted jobs found it at 5c1b9575. It is a regression, from the fix of [known-11](known-11-a-scripts-last-files.md). Its kind is "lost data" (model-labelled).

**How it showed.** A script has its run on sound storage, and writes a log in its folder. Its job's storage is away until it has ended, and none of its five names is saved.

**The cause.** A name waits for the files that were written before it.

**A fix.** The driver now warns after 12 s. We keep the wait. A name that is not saved is computed again, whereas a name that is saved before its files loses them silently if the machine dies. Marking such names as conditional on their launch's files would need a change of format, and was not built.

**The test.** Run `pytest tests -k saves_to_its_own_sound_run`.
