# traders-2: Each new build added its log's handler again

A tester of the clients found it. It is a regression since 0.2.0, and its kind is "wrong answer" (model-labelled).

**How it showed.** A per-worker object's builder added a `FileHandler`, and tasks filled the object's cache. The log had 19 lines for 8 trades.

**The cause and the fix** are those of [traders-1](traders-1-second-build-empties-a-file.md).

**The test.** Run `pytest tests -k a_second_build_does_not_undo`.
