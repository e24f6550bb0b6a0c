# cron-29: A path beside a submitted folder has the second launch refused

A tester of the operator's tools found it at 652fb6c0. Its kind is "other promise" (model-labelled). 0.2.0 has it too.

**What it takes.** A submitted script's checkpoint mentions a path such as `Path(__file__).parents[1] / "reports"`, and its driver dies.

**How it showed.** The second launch raises `ResumeError` for that variable, and the job fails for good.

**The promise.** `docs/overnight.md`: the job is launched again and resumes, and may write up to two folders above its own.

**The cause**, from reading the code. Each launch has another folder, and `Digester` leaves out only the root that is the script's own folder.

**The fix.** A path in the folders that a launch has above its script's counts as relative to those. It costs nothing.

**The test.** Run `pytest tests/resuming/test_deliveries_of_scripts.py -k takes_a_path_beside_its_folder`.
