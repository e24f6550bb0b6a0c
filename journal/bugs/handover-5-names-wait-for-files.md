# handover-5: No name is saved while a submitted job's storage is away (open)

A tester of the fixes to saved runs and submitted jobs found it at 5c1b9575. It is a regression, from the fix of [known-11](known-11-a-scripts-last-files.md). Its kind is "lost data" (model-labelled).

**How it showed.** A script has its run on sound storage, and writes a log in its folder. Its job's storage is away until it has ended, and none of its five names is saved.

**The cause.** A name waits for the files that were written before it.

**The fix.** The wait stays, since a name that is saved before its files loses them silently if the machine dies. The driver warns after 12 s. One
that leaves while its names wait puts their segment in its folder of notes, and the supervisor writes that once it has saved the files.

**What is left.** If the driver or its machine dies during the outage, the names that waited are computed again.

**The test.** Run `pytest tests -k saves_to_its_own_sound_run`. The case `dies` is expected to fail.

**Since then.** Names no longer wait for a script's files. See [calling functions again](../calling-functions-again.md).
