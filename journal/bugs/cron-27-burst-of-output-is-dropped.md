# cron-27: A burst of a script's output is dropped although the storage is sound

A tester of the operator's tools found it at 652fb6c0. Its kind is "other promise" (model-labelled). 0.2.0 has it too. An earlier tester had it as a
lead.

**What it takes.** A submitted script prints over 64 MiB within a second.

**How it showed.** The rest is dropped, with its last line, and the output says how many bytes. Of 150 MiB, 64 were kept.

**The promise.** `docs/overnight.md`: `logs -f` has "All that the script and its tasks print".

**The cause**, from reading the code. `Output.add` in `_submit/driver.py` has a bound that is meant for outages, and the output is saved only once a
second.

**A way round it.** Write large output to a file.

**The test.** Run `pytest tests/operations/test_second_launches_and_restores.py -k burst_of_output`.

**The fix.** A full buffer holds the script up while the storage works. Output is dropped only after a write has failed, or has taken 30 s.
