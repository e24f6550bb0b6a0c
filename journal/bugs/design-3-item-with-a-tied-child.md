# design-3: An item relied on a child that could not run again

Predicted by a review of the core, and then shown on real processes. It is [record-2](record-2-child-tied-to-a-node.md) in a generator, and has the same fix.

**Test.** `test_an_item_whose_child_was_tied_to_a_node_outlives_that_node`.
