# pinned-11: An import is refused though the node hides nothing

A tester of packages and saved runs found it at 28793943. Its kind is "other promise" (model-labelled). It is a regression: its test passes on 0.2.0.

**What it takes.** A job's wheel has a folder with no `__init__.py`. The node has a package of that name which shares it with `pkgutil.extend_path`,
or the folder has only data.

**How it showed.** Importing that name raises `ImportError`, which says to remove the node's package.

**The promise.** `docs/packages.md`: "A task still imports whatever else its node has."

**The cause**, from reading the code. `JobsPackages.find_spec` in `_environments/finder.py` raises for any folder of that name.

**A way round it.** List the node's package among the job's too.

**The test.** Run `pytest tests/code/test_sound_requirements.py -k hides_no_module_of_the_jobs`.

**The fix.** The finder raises only for a module that the job has, and that the node's package keeps from being found. If that package shares its path, the job's module wins.
