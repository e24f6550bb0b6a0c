# keeping-7: A silent driver's lost copy is not replaced

A tester of the fixes to copies, items and calls found it. Its kind is "lost data" (model-labelled). The release has it too.

**How it showed.** A driver is beyond its share of room, and is paused for 35 s. Two of three nodes die meanwhile, 25 s apart.
It loses 30 of 90 kept results, though the third node had room throughout. A driver that is not paused loses none.

**The promise.** docs/guarantees.md: "After a death, a drain or a join they are put on two machines again, if two have room."

**The cause.** Only the owner restores a copy after a death. `find_heirs` in `store/heirs.rs` runs for a drain or for room, and not for a verdict on the partner.

**The fix.** While the head reports a driver as silent, and after its verdict, each node goes through that driver's irreplaceable copies once a second (`store/partners.rs`).
If a copy's partner is dead, unknown or on the same machine, the node has another fetch it, and keeps its own. A node that gives a copy up tells its partner.
Acting only at the partner's verdict, as was first proposed, would have missed a death before the driver's verdict, a node that had no room then, and a later join.

**The cost.** A driver that has really died can have its copies replaced for 10 minutes. With no head, nothing is replaced, as for a live driver.

**The tests.** `test_a_silent_drivers_kept_results_outlive_two_deaths_25_s_apart`, and the simulator's `a_silent_drivers_lost_copy_is_replaced_before_the_next_node_dies`.
