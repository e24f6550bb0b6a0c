# witness-11: actors with default options go to spot nodes

**Found by** a tester of the core under faults.

**How it showed.** Beside an idle node that lasts, default `Queue`s went to spot nodes in turn, and lost their items at a notice.

**Cause.** The package gave `SPREAD` to an actor that holds nothing, and the scheduler took that for the user's choice.

**Fix.** The scheduler itself spreads such actors, over the nodes that last while those have room.

**Test.** `test_actors_with_default_options_keep_off_spot_nodes`.

**Cost.** None.
