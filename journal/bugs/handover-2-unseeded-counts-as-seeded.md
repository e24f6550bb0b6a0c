# handover-2: An unseeded global generator counts as seeded

A tester of the fixes to saved runs found it. Its kind is "lost data" (model-labelled). It is a regression from 509d399f.

**How it showed.** After `seed(None)`, or in a forked driver, every launch drew other scenarios and computed all that stemmed from them again.

**The cause.** Only the sequence that Python's generator had as tenure was imported counted as unseeded, and NumPy's counted as seeded after any
`seed(...)`.

**The fix.** `entropy.py` runs the generator backwards, for up to 62 million words, and looks for a block that entropy has made. If it finds none,
the generator counts as seeded, and the name is computed again. NumPy's first block shows where it came from. Python's shows that only until the
first draw, so it is looked at as tenure is imported, after a fork, in `init` and at each `checkpoint`.

**A failed try.** At first Python's generator counted as unseeded if no seed was found. That kept a name under another seed after 15 million draws.

**What is left.** If Python's generator draws between its empty seed and the next of those looks, nothing tells it from one that was seeded long
ago, and its names are computed again. A seed of over 2,400 bytes fills the state as entropy does, and is taken for none, as in 0.2.0. A base case
and its bump that both start from such a seed are covered by [handover-7](handover-7-rewound-generator.md). To tell either case apart, tenure would
have to replace `random.seed`, which was not tried.

**The test.** Run `pytest tests/resuming/test_seeds_and_lookups.py -k "no_seed_is_kept or many_draws"`. The tests `after_an_empty_seed` and
`long_text_counts_as_a_seed` are expected to fail.

**Since then.** Nothing now guesses whether a generator has a seed. Names that draw from another state are computed again. See [calling functions again](../calling-functions-again.md).
