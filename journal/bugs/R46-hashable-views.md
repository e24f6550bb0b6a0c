# R46: on Python 3.12 and 3.13, tasks missed changes behind a `MappingProxyType` (open)

Found by a tester, in the review of e9aff426. Prices were 100, 100, 100 for 100, 200, 300. On 3.13 the same went for a large list of partials, and for one of `vars(trade)`.

The watch took any class with a `__hash__` or a `__get__` for a constant, and asked the collector for a dict's values. Those differ between versions.
It now has a list of constants, and reads dicts itself. [R3](R3-what-a-pickle-would-contain.md) has the mechanism and its cost.

The tests are `behind_a_read_only_view`, `book_of_partials` and `attributes_of_objects` in `tests/bugs/test_python_versions.py`.

## Still open

On 3.13, a module's settings that have a joined `Path` are split in two (`those_have_a_path`). That has another cause: equal paths have different digests there.
Nothing was tried for it here.
