# encore-5: An actor that sends its kept rows later never answers again

A tester of the fixes to actors, licences and caps found it. Its kind is "lost data" (model-labelled).

**How it showed.** A method kept its rows when its call to a sink failed, as the sink's node was paused with no head. All healed, and the next call sent those rows with a new one. Every later answer raised `StateError`. 0b8efb89 and 0.2.0 are right.

**The cause.** Since 7c23d050, only a call with the same arguments settles a stored failure in `on_got` of `actors/disturbances.rs`. That widens [annals-6](annals-6-actor-that-never-answers-again.md) to any call whose arguments move on.

**A proposed fix.** Let any later call of the same method of that actor settle a stored failure. Keep the strict rule for the answer of the call that caught the error.

**The test.** `pytest --runxfail tests -k has_sent_what_it_kept`.
