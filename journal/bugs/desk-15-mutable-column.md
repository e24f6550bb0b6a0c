# desk-15: A driver's use of a model with a mutable column refuses its tasks

Found by a tester of the clients and connectors. Its kind is other promise (model-labelled). The release was right.

**How it showed.** A module's SQLAlchemy model has `Column(MutableDict.as_mutable(JSON))`. After the driver had made one instance, tasks raised a `StateError` about the model's table, mapper and registry.

**Promise.** `docs/state.md` says that the caches of SQLAlchemy's objects need no declaration.

**Cause.** From reading, SQLAlchemy notes `_ext_mutable_listener_applied` in the column's `info` when it configures the mapper, and `compared` in `_inspection/digests/sql.py` compares all of `info`.

**Fix.** That key is left out of `info`.

**Test.** `test_a_driver_may_use_a_model_with_a_mutable_column`.
