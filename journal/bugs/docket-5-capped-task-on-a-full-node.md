# docket-5: under any cap, a blocked task never goes on while its account fills its node

**Found by** a tester who checked a record of clients' requests.

**How it showed.** With a cap of 100, a task made two actors of one CPU on a node of two, called them, and never returned.

**Cause.** A blocked task may go on beside actors and long tasks, but it also needed room in its account's quota, which is never more than the node has.

**Fix.** A quota of all that the account could have on the node holds no such task back. Nor does one that only the account's actors are using.

**Cost.** An account whose actors fill its cap can exceed it by one task on each of their nodes.

**Test.** `tests/scheduling/test_caps_and_actors.py`.
