# handover-7: A base case and its bump get different scenarios from a rewound generator

A tester of the fixes to saved runs found it. Its kind is "wrong answer" (model-labelled). The fix of oncall-7 had missed it.

**How it showed.** A script gave an unseeded global generator the same state before each name, or seeded NumPy's with `set_state` or
`set_bit_generator`. After a resume, the saved base case and the new bump had different draws.

**The cause.** The generator counted as unseeded, and any draws were taken to do.

**The fix.** NumPy's state is now searched for a seed, as in [handover-2](handover-2-unseeded-counts-as-seeded.md), and a bit generator of another
kind always counts as seeded. One that still has its seed sequence must follow from that within 1.2 billion words.
A skipped call also advances an unseeded generator by one draw. If a real call then draws from the state before that,
the script has rewound it. That launch raises `ResumeError`, and adds the generator to the index's `read_tallies`. Later launches compare its state,
and so compute both names again.

**The test.** Run `pytest tests/resuming/test_seeds_and_lookups.py -k "same_scenarios or rewinds"`.
