# arrival-6: A model with an association proxy refuses its module's tasks

Found by a tester of the fixes to callers' values. Its kind is other promise (model-labelled). The release was right.

**How it showed.** A module defines a SQLAlchemy model with `association_proxy`. Its first task raises `StateError`, though nothing has changed.

**Cause.** `digests.sql.compared` includes the proxy's `key`, which has the object's address.

**Fix.** The proxy's `key` is not compared.

**Test.** `test_a_task_may_query_a_modules_database`.
