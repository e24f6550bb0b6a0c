# turns-2: Loan holds up other callers

A tester of the fixes to actors and caps found it. Its kind is "wait" (model-labelled).

**How it showed.** A call's argument is queued for 10 s behind another licensed task, and borrows the actor's licence. The actor then answers no other caller until a licence is free.

**The cause.** Since 400dcd9a, `hurrying.rs` asks for a loan after `BORROW_AFTER`, and a lender is given no call. docs/actors.md says that such a call holds up nobody else's.

**The fix.** An idle actor lends nothing while tasks that are computing on its node hold as much of each of its resources. They will give that back, or lend it when they block.

**What is left.** The actor's node cannot see whether tasks or actors hold the resource on other nodes, so it still lends if only those have more. Never lending would bring back the hang of [tally-14](tally-14-lost-input-needs-its-actors-licence.md), which is worse.

**The tests.** `test_an_actor_answers_others_while_a_calls_argument_is_queued`, whose case with two nodes is expected to fail, and `test_an_actor_lends_to_an_argument_that_needs_more_than_tasks_give_back`.
