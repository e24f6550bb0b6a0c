# docket-5: under any cap, a blocked task never goes on while its account fills its node

**Found by** a tester who checked a record of clients' requests.

**How it showed.** With a cap of 100, a task made two actors of one CPU on a node of two, called them, and never returned.

**Cause.** A blocked task may go on beside actors and long tasks, but it also needed room in its account's quota, which is never more than the node has.

**Fix.** The node asks for a quota beyond its CPUs ([turns-3](turns-3-resumed-tasks-exceed-a-cap.md)). A quota that only the account's actors are using holds no such task back.

**Cost.** An account whose actors fill its cap can exceed it by one task on each of their nodes.

**Test.** `tests/scheduling/test_caps_and_actors.py`.
