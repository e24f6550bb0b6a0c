# lastlook-5: An argument misses a shock that its actor repeats (open)

A tester of the last fixes to values, generators and exit handlers found it. It came with 497c1154. 0b8efb89 is right, and 0.2.0 is not. Its kind is "wrong answer" (model-labelled).

**How it showed.** Each day the driver loaded the market, had an actor set its rate to 5, and gave that actor a trade. The prices were 5, 1 and 1, where one process has 5, 5 and 5.

**The cause.** `own_globals._Globals._latest` takes the actor's change for undone while its digest equals `at_assignment`. A repeat of the change gives that digest.

**The fix.** A method that mentions the global, itself or through its helpers, cancels the notice of the assignment as it starts. A first fix, in c3f94693, ignored that notice whenever the actor had code that changes the global. A second reader showed that an argument then missed `CURVE = [1]`, which `test_an_argument_sees_a_reload_after_its_actors_shock` now covers.

**The test.** See `test_an_argument_sees_a_shock_that_its_actor_repeats`.
