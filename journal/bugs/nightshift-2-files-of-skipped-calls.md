# nightshift-2: A relaunched script lacks the files of the calls that it skips

A tester of the operator's tools found it at 0b8efb89. Its kind is "wrong answer" (model-labelled). 0.2.0 has it too.

**How it showed.** Each checkpoint wrote `out/DESK.csv` in a submitted script's folder, and the script added those files up. After one death of the driver the total was 9 for 14, with status 0.

**The cause.** Each launch starts in a fresh copy of the folder, and a skipped call writes nothing.

**A fix was tried, and undone.** [The patch](../patches/nightshift-2-restore-a-skipped-calls-files.patch) compared the folder before and after each call, and put the changed files back as the call was skipped. Its seven cases passed. A tester of that fix then found three faults in ordinary programs:

- secondnight-4: a script with a log of its own lost all its saved names at every relaunch, since the log differed before each call.
- secondnight-5: rows that another process appended during a call were taken for the call's, and came twice. The sum was 12 for 6.
- secondnight-6: 1,500 names that each wrote a file took 21.9 s, against 3.1 s.

A comparison of folders cannot tell whose write it sees. Restoring every file at the start would break a script that appends to a report, or calls `os.mkdir`.

**The test.** Run `pytest --runxfail tests -k finds_the_files_of_the_calls`.

**Since then.** The function is now called in every launch, so it writes its files again. See [calling functions again](../calling-functions-again.md).
