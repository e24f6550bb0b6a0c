# keeping-7: A silent driver's lost copy is not replaced (open)

A tester of the fixes to copies, items and calls found it. Its kind is "lost data" (model-labelled). The release has it too.

**How it showed.** A driver is beyond its share of room, and is paused for 35 s. Two of three nodes die meanwhile, 25 s apart.
It loses 30 of 90 kept results, though the third node had room throughout. A driver that is not paused loses none.

**The promise.** docs/guarantees.md: "After a death, a drain or a join they are put on two machines again, if two have room."

**The cause.** Only the owner restores a copy after a death. `find_heirs` in `store/heirs.rs` runs for a drain or for room, and not for a verdict on the partner.

**A proposed fix.** At a partner's verdict, find an heir for a silent driver's copy, and keep this one too.

**A way round it.** Give the driver a larger disk.

**The test.** See `test_a_silent_drivers_kept_results_outlive_two_deaths_25_s_apart` in `tests/rebuilds/test_kept_results_in_long_silences.py`.
