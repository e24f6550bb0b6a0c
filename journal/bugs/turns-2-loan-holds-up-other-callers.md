# turns-2: Loan holds up other callers

A tester of the fixes to actors and caps found it. Its kind is "wait" (model-labelled).

**How it showed.** A call's argument is queued for 10 s behind another licensed task, and borrows the actor's licence. The actor then answers no other caller until a licence is free.

**The cause, from reading.** Since 400dcd9a, `hurrying.rs` asks for a loan after `BORROW_AFTER`, and a lender is given no call. docs/actors.md says that such a call holds up nobody else's.

**A proposed fix.** Lend only if actors hold all of the resource.

**The test.** `pytest --runxfail tests -k an_actor_answers_others_while`.
