# secondnight-2: Nested names that draw are taken for a rewind (open)

A tester of the fixes to saved runs found it at 4f6e0a71. Its kind is "lost data" (model-labelled). It is a regression, and came with c31104d2.

**How it showed.** A driver dies inside an outer name, whose first inner name is saved and has drawn from `random`. The next launch raises `ResumeError`, though nothing rewinds. The third and the fourth compute every name that draws again, with other numbers. Checkpoints in a thread pool raise it too.

**The cause.** The outer call begins at the state at which its inner name is then skipped. `Sequences.repeat` notes that state, and `rewound` takes the outer call for one that came back to it. `check_rewinds` records that for good.

**The fix.** Count only the states that were passed before the call began. The test of a real rewind still passes.

**The test.** Run `pytest tests -k goes_on_after_its_saved_draws`. It failed before the fix.
