# annals-2: Shared names stop with the head

A tester of the core under faults found it. Its kind is "hang" (model-labelled).

**How it showed.** The only head loses power, or its process dies with messages unread. After 25 s, every actor that has a name in a namespace runs no call until a head is back, and its callers are told nothing.

**The cause, from reading.** `is_in_doubt` in `runner/actors/shared_name.rs` holds calls once `HeadContact` is lost. A reset or a silence is taken for a head which may be leading beyond a cut, though one in a minority gives no verdict for 5 minutes. The actors' page mentions the pause, but the operator's page still says that running jobs carry on. 0.2.0 answers.

**A proposed fix.** Let a node that hears most members stay sure for as long as a minority head would wait. Warn the driver when calls are held.

**The test.** `pytest --runxfail tests -k outlasts_the_only_head`.
