# record-6: The history behind a generator was rebuilt for each read (also actors-22)

Found by a tester who checked a record of requests against the promises. A tester of actors found it too. When 100 lost results were read one by one, their generator ran 96 more times.

**Cause.** A task's rebuild makes all its outputs, and archives those that other lost results may need. A generator's made only the items that were held, and archived none.

**Fix.** While other lost results are unread, a rebuild also restores the items that recipes still name, and `replicas::on_rebuilt` archives them. It goes on to twice the wanted index, or to the 64th item, and at most 1,024 further.

**Cost.** A rebuild may make items that nobody reads, and they go to disk.

**Test.** `test_the_history_behind_a_generator_is_rebuilt_once_for_many_reads`.
