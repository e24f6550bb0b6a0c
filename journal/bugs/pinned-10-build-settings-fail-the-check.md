# pinned-10: A node's build settings fail its check of an environment

A tester of packages and saved runs found it at 28793943. Its kind is "other promise" (model-labelled). It is a regression: its test passes on 0.2.0.

**What it takes.** A node's uv settings have `config-settings` or `extra-build-variables`, and a job's package is built from source.

**How it showed.** Every task raises `RuntimeEnvSetupError`, though the package was installed.

**The promise.** `docs/packages.md`: a job gets the packages that it lists, and 0.2.0 ran this one.

**The cause**, from reading the code. The build in `_environments/installation.py` runs `uv pip install --check` with no settings, and uv takes a
package that was built with others for outdated.

**A way round it.** Publish a wheel of that package.

**The test.** Run `pytest tests/code/test_sound_requirements.py -k a_source_package_with_its_own_settings`.

**The fix.** See [the packages of a job](../a-jobs-packages-as-pinned.md).
