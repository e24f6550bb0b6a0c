# oncall-3: A link to an outside link kept its first target

A tester of the operator's tools found it at e592424b. Its kind is "wrong answer" (model-labelled).

**How it showed.** `curves` led to `/market/current`, which moved on after the submission. The script read Monday's curve on Tuesday.

**The cause.** Only the real path was recorded.

**The fix.** The path is also recorded as the link names it. It is used if it leads to the same target, or if the node shares the folder of its last link.

**The test.** Run `pytest tests -k follows_an_outside_link`.
