# cron-2: A node that stops during the last save leaves a success with no files

A tester of the operator's tools found it at 0da81b0d. Its kind is "lost data" (model-labelled). It is a regression: 0.2.0 launches the script again,
and has all its files.

**What it takes.** A node gets Ctrl-C or `tenure down` after a submitted script has exited with 0, while its files are being saved. Saving 4,000 small
files took 24 s.

**How it showed.** The job is recorded as a success with none of its files, and those that had been saved are deleted. `tenure wait` exits with 0, and
nothing mentions the files. SIGTERM and SIGKILL kept all 4,000.

**The promise.** `docs/overnight.md`: what a script writes in its folder is saved, and `tenure wait` says where a file is that was not.

**The cause**, from reading the code. The node removes its folder while the agent goes on. `Launch._run_script` in `_submit/launch.py` works out
`is_whole` before the save. `_save_for_good` then takes every file for one that the script deleted.

**A way round it.** Drain the node, or run `tenure wait` before `tenure down`.

**The test.** Run `pytest tests/resuming/test_deliveries_of_scripts.py -k though_its_node_was_stopped`.

**The fix.** The files are listed once, as the script ends. A node renames the scripts' folder before it removes any file, so a list is whole if the folder is still there afterwards. A success that has lost its folder with files unsaved is launched again.

**Other ways to it.** A second SIGTERM, and one SIGTERM whose `--drain-timeout` ran out, each lost all of 2,500 files too. So `systemctl stop` can do it.
