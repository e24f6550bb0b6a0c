# shocks-8: A value is parted from the global that it holds (open)

A tester of the fixes to values, generators and exit handlers found it at 9b41c703. It came with c8e1f3d1 for a function that mentions no data, where 0.2.0 is right. With other functions, 0.2.0 parts them too. Its kind is "wrong answer" (model-labelled).

**How it showed.** A scenario with `self.market = FX` was `put`, and passed beside a trade. It bumped `self.market`, and read the unshocked `FX`. A test such as `self.ccy is USD` also turned false. Two `put` values show it too, also inside a list.

**The cause,** from reading. `Script.of` now gives every function one namespace for its arguments. `Script._add` keeps one copy of each global, though another value holds the copy that it drops.

**A proposed fix.** Refuse the task, or leave that value its own globals, if the dropped copy is held elsewhere in its value.

**The test.** Run `pytest --runxfail tests -k a_shock_is_seen_or_refused`.
