# callers-13: a builder that is the first to import QuantLib is refused

A tester of the clients and connectors found it at e24b8baa. Its model-labelled kind is "other promise".

## How it showed

A per-worker builder imports QuantLib in its body and returns a calendar. The driver has not imported it. The task raised a `StateError` which says that the builder has changed a library's settings.

`docs/per-worker.md` refuses only a builder that leaves settings changed (P145).

## Cause

`_build` in `_per_worker/cache.py` compares `moment.now().options` before and after. QuantLib's evaluation date is among those as soon as the library is imported. This comes from reading the code.

## Proposed fix

Compare through `options.without_defaults` for a library that the builder has imported.

Until then, import QuantLib at the top of the script.

## Test

The test is `test_a_builder_may_be_the_first_to_import_quantlib` in `tests/batches/test_what_a_builder_leaves.py`.
