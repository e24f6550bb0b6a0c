# nightshift-3: A loaded result loses the globals and class attributes that it carried (open)

A tester of the operator's tools found it at 0b8efb89. Its kind is "wrong answer" (model-labelled). It is no regression.

**How it showed.** A task calibrated a model into a class attribute or a global, and returned it. After a restart the prices were 200, 200, 100 and 100.

**The cause.** The script's classes are saved by name, so a loaded object has the driver's attributes and globals, and not those of its task.

**A fix.** None was built. The saving task could compare those variables with the call's inputs, and leave the value unsaved if they differ. But it
takes many values at once, and has one version of each class. A cache or a counter that a method fills would also keep every such name from being saved.

**The test.** Run `pytest tests/resuming -k parameters_that_it_was_built_with`.

**Since then.** A task that changes such a global now raises in the first launch, and a change that it undoes gives the right answer. See [calling functions again](../calling-functions-again.md).
