# curtain-2: An actor's argument missed a shock that the actor had repeated indirectly

Its kind is "wrong answer" (model-labelled).

**How it showed.** A driver reloaded a global each day. Its actor repeated a shock to that global through a table of functions or an operator. An argument then priced 5, 1, 1 for 5, 5, 5.

**The cause.** The actor guessed from the names in a method's code whether that method could have repeated a change.

**The fix.** The guess is gone with [one namespace for the script](../one-namespace-for-the-script.md). The call raises, and with `tenure.local` it gives 5, 5, 5.

**The test.** `test_an_argument_never_misses_a_shock_that_its_actor_repeats_indirectly`.
