# R173: A module cannot open the data of a package beside it, though that was sent (open)

Found by a tester, in the review of db4d1e7c.

## How it showed

`reader.py` imports the package `tables`, and opens `Path(__file__).parent / "tables/rate.txt"`. On another machine that raises `FileNotFoundError`, whose text says that the driver did not send the file. It did.

No fault is needed. It breaks M13.

## Cause

Files and lines are those of db4d1e7c, under `python/tenure`. The cause was read in the code.

Each top-level module is unpacked into a folder of its own (`Importer._fetch`, `_code/importer.py:204`), so modules that are neighbours in the driver are not in a worker.

## Outcome

Tried. When two parcels came from one folder of the driver's, `Importer._fetch` linked each package beside the other's copy. The case passed.

But it made errors into wrong answers. In `reader.py`, `Path(__file__).parent.rglob("*.txt")` and `os.walk` of that folder then found no file, where the driver finds one. They do not follow links, and the check for unsent files took the link for the package. Without the link they raise. So it was undone.

## Tests

The cases of R173 in `tests/bugs/open.txt`, from `test_clients_fourth_review.py`. `pytest --runxfail tests/bugs/test_clients_fourth_review.py -k "beside_a_package"` runs those and their controls.
