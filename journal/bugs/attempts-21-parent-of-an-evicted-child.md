# attempts-21: a parent times out while a higher priority has its child's licence

**Found by** a tester of attempts and workers.

**How it showed.** The child was evicted and waited for the licence, while its parent's time limit ran out.

**Cause.** A blocked task's clock stopped only while its node had no free CPU.

**Fix.** It also stops while a higher priority on its node holds a named resource that one of its last 64 children needs and is unfinished. A node does not know who holds another node's resources, so that case is left.

**Test.** `test_a_parent_does_not_time_out_while_a_higher_priority_has_its_childs_licence`.
