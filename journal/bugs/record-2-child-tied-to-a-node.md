# record-2: A result relied on a child that could not run again

Found by a tester who checked a record of requests against the promises. A task read a child that had `soft=False`. After that node's death the task's result could not be rebuilt.

**Cause.** Only the task's own node affinity was asked for.

**Fix.** Submitting such a child casts doubt on all that its worker makes, as a child with `verify=False` does. Doubt already passes to every ancestor, through outputs and items, and `keep=False` does not override it.
A new kind of `Reach` was considered. That lasts for one task, and a later task of the same worker may use what the first has cached.

**Cost.** That worker's later results are copied too.

**Test.** `test_a_result_whose_child_was_tied_to_a_node_outlives_that_node`.
