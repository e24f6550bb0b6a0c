# seams-2: the children of two attempts write one file together

**Found by** a review of the core's design, on real processes, and as half of core-83 by the simulator.

**How it showed.** A confined attempt won during a pause. The first attempt then returned, and both attempts' children wrote the file at once.

**Cause.** An attempt that ended after its task's run was taken to have counted, which freed the winner's children.

**Fix.** A beaten attempt is void. It stays a rival until its descendants have ended, and they are given up 20 s after it.

**Test.** `test_the_children_of_two_attempts_do_not_overlap_after_a_short_pause`, and the simulator's `the_children_of_a_beaten_attempt` and `lost_to_its_backup_do_not_run`.

**Cost.** The winner's children that write wait for up to 20 s more.
