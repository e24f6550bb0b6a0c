# R46: on Python 3.12 and 3.13, tasks missed changes behind a `MappingProxyType`

Found by a tester, in the review of e9aff426. Prices were 100, 100, 100 for 100, 200, 300. On 3.13 the same went for a large list of partials, and for one of `vars(trade)`.

The watch took any class with a `__hash__` or a `__get__` for a constant, and asked the collector for a dict's values. Those differ between versions.
It now has a list of constants, and reads dicts itself. [R3](R3-what-a-pickle-would-contain.md) has the mechanism and its cost.

The tests are `behind_a_read_only_view`, `book_of_partials` and `attributes_of_objects` in `tests/bugs/test_python_versions.py`.

## Paths

On 3.13, a module's settings that had a joined `Path` were split in two (`those_have_a_path`). That had another cause: equal paths had different digests there.
A path's canonical form is now its text, which changes the digest of every value that has one.

## Review

A subclass of `Path` that pickles an attribute of its own keeps its own form, and tasks saw a change to that. Nothing was found.
