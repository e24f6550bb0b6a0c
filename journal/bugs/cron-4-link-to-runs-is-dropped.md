# cron-4: A link to a shared folder is left out once that has only runs

A tester of the operator's tools found it at 0da81b0d. Its kind is "lost data" (model-labelled). 0.2.0 kept no link at all.

**What it takes.** A submitted folder has a link `runs` to shared storage, the script has `resume="runs/tonight"`, and it is submitted a second time.

**How it showed.** The second job has no such link, so it silently starts afresh in a run of its own. The first job's run stays open, even after the
second succeeds.

**The promise.** `docs/overnight.md`: a link to data outside the folder "stays a link if the node shares its target".

**The cause**, from reading the code. `pack` in `_submit/folders.py` leaves out the files of runs, and `_links_to_data` finds links only above the
files that remain.

**A way round it.** Give an absolute address, or keep another file in the link's target.

**The test.** Run `pytest tests/resuming/test_deliveries_of_scripts.py -k link_to_shared_runs`.

**The fix.** Links are found by a walk of the folder, and not by the files that are sent.
