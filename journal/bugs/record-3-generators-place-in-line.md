# record-3: Lost items were never rebuilt (also actors-2)

Found by a tester who checked a record of requests against the promises. A tester of actors found it too. After a generator was cancelled, raised or was retried, a node's death left reads of its items, or of results made from them, waiting for ever.

**Cause.** Rebuilds stand in line by when their first runs ended. A generator that never returned had the time zero, which is before its inputs. One that was retried came after its readers. Either way the first in line waited for one behind it.

**Fix.** A generator's place is the moment of its first item, which is after its inputs and before its readers whatever happens later.
It may go on to read handles whose results were made after that moment, so its rebuild leaves the line at its first item too. It joins again if that attempt is lost.

**Tests.** `test_lost_items_of_a_generator_that_did_not_return_are_rebuilt`, `test_a_result_made_from_a_generator_that_was_retried_is_rebuilt`, and their twins in `test_rebuilt_items.py`.
`test_a_generator_that_reads_later_results_is_rebuilt` guards the order that the fix could have broken.
