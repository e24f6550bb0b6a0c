# record-1: A stream of handles mixed two attempts

Found by a tester who checked a record of requests against the promises. A generator yielded handles in their order of completion, and its worker was killed. The reader got 3, 3, 4, 4, 5, 5 for 0 to 5.

**Cause.** A value's digest says where its handles are, but not which they are. Tasks never notice, since a result with handles is kept and never compared.

**Fix.** The stream's running digest takes only an `ItemDigest`, which covers the value and the ids inside it. Methods' items take the same path. It costs one more small hash for each item.

**Tests.** `test_a_stream_of_handles_does_not_mix_two_attempts` and `test_a_stream_of_its_own_puts_does_not_mix_two_attempts`.
