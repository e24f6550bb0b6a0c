# encore-1: An argument that writes to a global misses the actor's changes

A tester of the fixes to actors, licences and caps found it. Its kind is "wrong answer" (model-labelled).

**How it showed.** An actor moved a global with `MARKET.move(5)`, through another name, or through a helper that its argument also uses. An argument that kept a memo in that global read the value of the actor's creation, and its writes were lost. 0b8efb89 is right, and 0.2.0 is not.

**The cause.** Since 497c1154 and cfa2ab8c, `_changed_apart_from` in `_actors/own_globals.py` shares only what the bytecode of the actor's other code is seen to change.

**The fix.** Since c3f94693, a global that the actor has in fact changed is shared too, unless code that both have changes it.

**What is left.** A ledger or a cache behind a common helper is not shared. Nor is a global that the argument changes first, if the actor changes it only in ways such as `heappush` or `next`. Undoing that part of cfa2ab8c would mend the former, but a caller's `MEMO.clear()` would then be missed again.

**The test.** See `tests/ray_core/test_globals_that_an_actor_moves.py`. `pytest --runxfail tests -k write_to_one_ledger` shows what is left.

**Closed** by [one namespace for the script](../one-namespace-for-the-script.md), which deleted the mechanism above. The call raises, and with `tenure.local` both write to one ledger.
