# oncall-15: A run mixes two builds of a package that have one version

A tester of the operator's tools found it at e592424b. Its kind is "wrong answer" (model-labelled). 0.2.0 has it too.

**How it showed.** A library in `runtime_env` was built again between two launches, and the run gave `[1, 2]`.

**The cause.** The manifest had only versions.

**The fix.** It now has the hashes or the commit of each package in the job's lock, and another build refuses the launch.

**The test.** Run `pytest tests/resuming/test_rebuilt_wheels.py`.
