# turns-1: Fallback before another call

A tester of the fixes to actors and caps found it. Its kind is "wrong answer" (model-labelled).

**How it showed.** A task catches `ActorUnavailableError` while its actor's node is paused, and skips that trade. The next trade's call is answered, so the short total counts.

**The cause, from reading.** `makes_up_for` in `actors/own_calls.rs` takes any later call to that actor for the repeat, even that of another item in a chunk. Before 400dcd9a the read raised. 0.2.0 is wrong too.

**A proposed fix.** Count only a call with the same method and arguments.

**The test.** `pytest --runxfail tests -k a_book_lacks_no_trade`.
