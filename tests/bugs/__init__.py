"""One or more tests for each bug that was reproduced on real processes. `journal/bugs` has their stories.

Each is named for the correct behaviour, and its docstring says what happened instead. A bug that is still
open is marked as expected to fail, at its test or in `open.txt`, and is in the README's known issues. Many of
these tests are heavy or measure a promised time, so `make test-bugs` runs them in a stage of their own.
"""
