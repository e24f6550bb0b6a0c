# turns-2: Loan holds up other callers

A tester of the fixes to actors and caps found it. Its kind is "wait" (model-labelled).

**How it showed.** A call's argument is queued for 10 s behind another licensed task, and borrows the actor's licence. The actor then answers no other caller until a licence is free.

**The cause.** Since 400dcd9a, `hurrying.rs` asks for a loan after `BORROW_AFTER`, and a lender is given no call. docs/actors.md says that such a call holds up nobody else's.

**A fix was tried, and undone.** In f7821d26 an idle actor lent nothing while tasks on its node held as much of each resource. A tester of that fix found a hang, encore-3: such a task may itself wait for the actor's work, as a monitor does. A hang is worse than this wait. Never lending would bring back the hang of [tally-14](tally-14-lost-input-needs-its-actors-licence.md).

**The test.** Run `pytest --runxfail tests -k an_actor_answers_others_while`.
