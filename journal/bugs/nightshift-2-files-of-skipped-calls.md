# nightshift-2: A relaunched script lacks the files that its skipped calls wrote (open)

A tester of the operator's tools found it at 0b8efb89. Its kind is "wrong answer" (model-labelled). It is no regression.

**How it showed.** A submitted script wrote a file in its folder for each checkpoint, and added them up at its end. After one death it had 9 for 14.

**The cause.** Each launch starts in a fresh copy of the folder. The files of earlier launches are saved, and never brought back.

**A fix.** None was built. Bringing all the files back would break scripts that are right today, such as one that appends to its report. Making
every call that writes again would cost those jobs all their saved names. Each name would have to record the files that its call wrote.

**The test.** Run `pytest tests/resuming -k finds_the_files_of_the_calls`.
