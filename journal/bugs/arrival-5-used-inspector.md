# arrival-5: A driver's use of an inspector refused every task

Found by a tester of the fixes to callers' values. Its kind is other promise (model-labelled). The release was right.

**How it showed.** After the driver had used a module's SQLAlchemy inspector, or set `engine.echo`, tasks raised `StateError`.

**Cause.** `digests.sql._CACHES` lacked those attributes.

**Fix.** They are now listed there.

**Test.** `test_a_task_may_query_a_modules_database`.

**Why reflection has no fix.** A reflected table is no cache. A task that reads `metadata.tables`, or calls `create_all`, would miss it, with no error. The check cannot know which variables a task will read, so it refuses this as it does any other change to a module's object. Reflect the table in a `tenure.setup`, and workers have it too.
