# cron-30: A link within a submitted folder becomes a separate copy

A tester of the operator's tools found it at 652fb6c0. Its kind is "wrong answer" (model-labelled). 0.2.0 has it too.

**What it takes.** A submitted folder has a link `latest` to its own `curves`, and the script writes by one name and reads by the other.

**How it showed.** It reads the data as it was submitted, and succeeds.

**The promise.** No sentence forbids it, but the answer is silently not that of the same script at home. The manual speaks only of links that lead
outside or to code.

**The cause**, from reading the code. `pack` in `_submit/folders.py` follows every link, and `_links_to_data` records only those that lead outside.

**A way round it.** Use one name for the data.

**The test.** Run `pytest tests/resuming/test_deliveries_of_scripts.py -k link_within_a_submitted_folder`.

**The fix.** A link whose target is inside the folder is archived as a relative link.
