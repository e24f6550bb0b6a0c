# cron-13: A name outlives a draw that an earlier call has stored

A tester of the operator's tools found it at 0da81b0d. Its kind is "wrong answer" (model-labelled). It is a regression: 0.2.0 loads both names, which
agree.

**What it takes.** A checkpoint's function keeps its unseeded draw in a dict or on a function, a later name's function reads it there, and the job is
launched again.

**How it showed.** The first name is computed again and the second is loaded, so the answer has two draws. With a plain global both are computed
again.

**The promise.** `docs/overnight.md`: a name is computed again "with every name that stems from it".

**The cause**, from reading the code. `Checkpoints._changed_by_calls` and `InputReader.note_call` excuse whatever a call has changed, even a call that
replaces a saved value.

**The fix.** What a call has changed is an input of the later names like any other. [The changes of skipped calls](../changes-of-skipped-calls.md) has the design and its costs.

**The test.** Run `pytest tests/resuming/test_hidden_sources.py -k that_a_call_has_stored`.
