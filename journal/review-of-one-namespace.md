# Review of the script's one namespace

This second reading was by a model that did not write the change. It read every test that the change removed or altered, and ran 13 programs on real workers. The change has no proofs to refute.

## Tests

One became looser. In `test_a_change_that_a_thread_takes_back_during_a_pickle_reaches_no_later_call`, the reducer now mentions a global that the script flips between the two calls.
That makes the second call pickle its function again, so it cannot reuse the first pickle, which is what the test was for. This was found by reading, and reported to the author. The other changes follow rules 3, 6 and 9.

## Programs

| Program | Outcome |
|---|---|
| A result's method after the driver has changed its global; a cached value with globals; an enum's attribute; a generator task; an actor that logs | Right |
| A chain of results whose method fills a memo of lists in the script | `StateError`, with the `local` line. A memo should need none. |
| The same, with a decorator that counts calls | `StateError`, with the `local` line, as rule 6 says |
| A class's flag that guards a set-up, in an argument | The set-up ran again in each task. Mended in the ledger. |
| A singleton that only an argument's method mentions | It cost a worker for every second task or item. Mended in the ledger. |
| Items that change what a value that they read has brought | Right, with a mend that was made from reading alone |
