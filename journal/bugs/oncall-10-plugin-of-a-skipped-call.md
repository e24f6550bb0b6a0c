# oncall-10: A plugin that a skipped call imports does not register itself

A tester of the operator's tools found it at e592424b. Its kind is "wrong answer" (model-labelled). 0.2.0 has it too.

**How it showed.** A total lacked the products whose module only the skipped call had imported.

**The cause.** The registry was not among what the function mentions, so its change was not seen.

**The fix.** If a module that a call imports itself imports one of the job's older modules, that counts as a change which cannot be restored. The call
is made again, and the saved value stands.

**The test.** Run `pytest tests/resuming/test_seeds_and_lookups.py -k "had_registered"`.
