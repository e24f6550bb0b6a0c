# encore-2: An actor's change is missed after its driver reloads a global

A tester of the fixes to actors, licences and caps found it. Its kind is "wrong answer" (model-labelled).

**How it showed.** In each round a driver ran `FX = load()`, had the actor shock it, and priced a trade. A round with the same shock as the last was priced unshocked. 0b8efb89 is right, and 0.2.0 is not.

**The cause.** Since 497c1154, `_latest` in `_actors/own_globals.py` took an unchanged digest to mean that the actor had not written since the assignment.

**The fix.** It is that of [lastlook-5](lastlook-5-repeated-shock-after-a-reload.md), which another tester found at the same time.

**The test.** See `test_a_shock_after_each_reload_reaches_the_argument` and `test_an_arguments_write_follows_the_actors_move`.
