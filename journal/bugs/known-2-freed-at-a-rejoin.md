# known-2: a held result is freed when its owner's node has just rejoined

Found by the model check. [The release's checks](../release-checks.md#what-the-model-check-found) give the cause and the mend, 1fe717d9, which had no test.

## Test

`a_handle_of_a_node_that_has_just_rejoined_is_covered` in `crates/model/tests/small.rs` takes the first 3 million transitions of that check, depth first.
Without the mend it breaks promise 2 after 275,218. A breadth-first search was tried first, and found nothing in 10 million.

The scenario `rejoin` is the same program, with each tick and ping coming at once. `tenure-model --faults silence rejoin` finishes: 3,595,515 states in 116 s on four busy cores, with no property broken.
Without the mend it breaks promise 2 after 53,078 states. It is a line of `make model-check`.

## What is left

The check with ticks at any moment has still not been run to its end: it ran out of 16 GB. A peer that announces such a return also has its pings and leases left unanswered until the verdict has been gone through. Nothing was tried for that.
