# record-7: A chain of generators kept all its arguments

Found by a tester who checked a record of requests against the promises. 480 MiB of dropped arguments stayed on the driver's disk.

**Cause.** Items became ready through a partial copy of the code for outputs, which did not weigh their lineage.

**Fix.** `ending::make_ready` makes outputs and items ready. An item shares its recipe's weight with the items before it.

**Test.** `test_a_chain_of_generators_does_not_keep_all_its_dropped_arguments`.
