# annals-2: Shared names stop with the head

A tester of the core under faults found it. Its kind is "hang" (model-labelled).

**How it showed.** The only head loses power, or its process dies with messages unread. After 25 s, every actor that has a name in a namespace runs no call until a head is back, and its callers are told nothing.

**The cause.** `is_in_doubt` in `runner/actors/shared_name.rs` holds calls once `HeadContact` is lost. A reset or a silence is taken for a head which may be leading beyond a cut, though one in a minority gives no verdict for 5 minutes. The actors' page mentions the pause, but the operator's page still says that running jobs carry on. 0.2.0 answers.

**A fix was tried, and undone.** In 0fc321ec a call with no retries failed after a minute. That silently lost calls whose results nobody read ([encore-8](encore-8-calls-refused-without-a-head.md)), which is worse than a wait. The operator's page now gives this exception.

**What is left.** The actor still answers nothing until a head is back. A node that hears most members could stay sure for as long as a head in a minority would wait, which is 5 minutes. That was not tried.

**The test.** Run `pytest --runxfail tests -k outlasts_the_only_head`.
