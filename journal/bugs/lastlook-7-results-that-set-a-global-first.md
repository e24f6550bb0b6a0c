# lastlook-7: Results that each set a global before reading it are refused (open)

A tester of the last fixes to values, generators and exit handlers found it. It came with 2f5a4d29. 0.2.0 and 0b8efb89 are right. Its kind is "other" (model-labelled).

**How it showed.** A task priced a calibrated bond and a calibrated swap, each of which calls `set_rate(self.rate)` first.

**The cause.** `result_globals._Variable.settle` leaves the common helper out of the lender's code, and so takes the lender for one that only reads the global. `pass_on` then refuses.

**The fix.** For a `_Lender`, look for assignments in all of its code.

**The test.** See `test_results_may_each_set_a_global_before_they_read_it`.
