# actors-10: An actor that waited did not get back what it had lent

Found by a tester of actors. A waiting actor's CPU went to new actors, and its call had no answer in 15 s. An async actor also lent its licence while another of its calls worked.

**Cause.** The node treats a life with any open read as a blocked task. A blocked task waits for its borrowers to finish, and an actor never does.

**Fix.** Nothing waits for a CPU that an actor is using. New actors may still start on a lent CPU, since the lender may be waiting for them. The node then runs more than its CPUs.

An actor that runs several calls now lends its named resources only to a task for which an actor that holds some is waiting. It must lend to those, even beside its other calls. The node cannot see whether these are working or waiting for the blocked one, and never lending would hang the second kind.

**Tests.** `test_actors_keep_their_cpus_from_actors_that_do_not_fit`, `test_an_async_actor_keeps_its_licence_from_a_task_that_it_does_not_wait_for`.
