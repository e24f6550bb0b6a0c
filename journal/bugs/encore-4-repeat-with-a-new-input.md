# encore-4: A repeat whose input is made again does not count

A tester of the fixes to actors, licences and caps found it. Its kind is "error" (model-labelled).

**How it showed.** A task retried `curve.rate.remote(prepare.remote(x))` after the curve's node died. It got its answer, and then failed for good with `ActorUnavailableError`. So did one that passed the attempt's number, or a new structured array with padding. 0b8efb89 and 0.2.0 are right.

**The cause.** Since 7c23d050, `encode` in `crates/python/src/arguments.rs` hashes the ids of a call's inputs, and each `remote` makes a new one.

**A proposed fix.** Hash an input that this task has submitted by its function and arguments. Hashing only the number of inputs is smaller, but widens [turns-1](turns-1-fallback-before-another-call.md).

**The test.** `pytest --runxfail tests -k its_input_is_made_again`.
