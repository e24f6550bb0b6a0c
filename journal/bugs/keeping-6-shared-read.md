# keeping-6: Calls that share another call's read return their fallbacks (open)

Found by a tester of the guards of calls. Three calls awaited one `asyncio` task, whose read failed in a pause of another job's driver. Two returned -1.

**Cause.** A read disturbs only the call in whose context it began. Counting every such task's read against all running calls would close it, but would fail the sound calls beside any `gather`. No fix was built.

**A way round it.** Let each call await the handle itself.

**Test.** `test_a_fallback_for_a_read_that_another_call_began_is_no_answer`.
