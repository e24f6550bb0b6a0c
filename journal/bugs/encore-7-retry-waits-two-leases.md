# encore-7: With no head, a retry waits for two leases

A tester of the fixes to actors, licences and caps found it. Its kind is "wait" (model-labelled).

**How it showed.** There was no head, and a task's node died. Its finished child on that node had left a call waiting for an argument. The retry's call to that actor was answered after 52 s. 0b8efb89 and 0.2.0 take 26 s.

**The cause.** Since c9e8b3f1, the retry follows those calls. From reading, `ask_if_due` in `owner/actors/earlier_tries.rs` begins to count their caller's silence only when the retry asks.

**A proposed fix.** In `withdraw_descendants_calls`, do not have the retry follow the calls that were made on the lost attempt's own node.

**The test.** There is none, since it would take a minute.
