# cron-1: A file that a script fills through a memory map is saved half-written

A tester of the operator's tools found it at 0da81b0d. Its kind is "wrong answer" (model-labelled). It is a regression: 0.2.0 saves the whole result.

**What it takes.** A submitted script fills a file in its folder through `numpy.memmap` or `mmap`, for over a second. It takes no fault.

**How it showed.** The job succeeds, and the saved file has zeros where the later results belong. The script had called `flush`.

**The promise.** `docs/overnight.md`: what a script writes in its folder is saved.

**The cause**, from reading the code. `WrittenFiles.save` in `_submit/written_files.py` skips a file whose size and times are those of an early save.
A store to a mapped page that is already dirty changes none of them.

**A way round it.** Call `os.utime` on the file at the script's end.

**The test.** Run `pytest tests/resuming/test_deliveries_of_scripts.py -k saved_as_the_script_left_it`.

**The fix.** Times are only a guess. Once the script has ended, each file that seems unchanged is compared with the checksum of what was sent or saved.
