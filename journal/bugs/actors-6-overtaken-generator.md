# actors-6: A later call overtook an async generator method

Found by a tester of actors. It read "after" for "before".

**Cause.** The generator awaited its first credit before its first step.

**Fix.** A call starts with credit for one item.

**Tests.** `test_an_async_generator_method_starts_before_its_callers_next_call`.
