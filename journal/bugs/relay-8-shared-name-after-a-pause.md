# relay-8: With no head, a pause stops an actor with a shared name

A tester of the core's changes found it. Its kind is "crash or hang" (model-labelled). It is a regression: the test passes on 0.2.0.

**How it showed.** The head's process is down, and a node is paused for over 25 s. Its actors with shared names then answer no call while there is no head. A call with one retry had neither an answer nor an error 40 s after the node was back. With no pause, or with no namespace, it was answered.

**The promise.** docs/actors.md says of names that "None of this needs the head", and excepts only a node that is cut off from the head's machine.

**The cause.** `HeadContact::tick` in `membership/head_contact.rs` renews the contact for a head that is known to be down only while it is not yet lost. One gap of a lease loses it until a head answers. That guards against a head that came and went during the gap.

**The fix.** Only a verdict on the driver passes a name on. So a node that is in doubt asks the driver, which says for how long it cannot have missed one. If both have been out of touch for a lease, neither can know, and the actor waits for a head.

**The test.** See `test_an_actor_with_a_shared_name_answers_after_a_pause_with_no_head` in `tests/ray_core/test_shared_names_with_no_head.py`.
