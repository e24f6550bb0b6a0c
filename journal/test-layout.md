# Tests in folders by subject

At c2763174, 116 of 202 test files were in `tests/bugs`, and 19 of them were named for a round of work. Marks came from the folder, two text files
listed the open cases by path, and 40 files imported from other test files.

The files were moved whole, by a script. A plugin printed each case's name, marks, time limit and expected failure before and after. All 4,937 agreed,
but for the module name of one exception class that a mark names. Files that mix subjects went to the folder of most of their tests, and are still to be split.

| Question | Options | Chosen |
|---|---|---|
| Are the folders packages? | With `__init__.py`, a module is `code.test_x`, and `code` collides with the standard library's. | No. File names must be unique, and each test's folder is on its processes' `PYTHONPATH`. |
| Where are open cases listed? | One file for all conflicts in every branch that fixes a bug. A mark on each case is awkward for one parameter of many. | `OPEN_CASES` and `EXPECTED_ERRORS`, at the end of each test file. |
| Where does shared code go? | An expected failure counts only if it fails in a test file's own comparison, and some shared helpers compare. | `support/scenes`, whose assertions count too. |

One thing broke: `test_digest_stability.py` copies itself into a job as a module, and so had to copy `support/marks.py` too.
