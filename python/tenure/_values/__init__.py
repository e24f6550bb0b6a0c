"""How values, classes and exceptions are pickled, and how a rebuilt result is compared with the first.

- `pickling` is the pickler. It chooses a reducer for each class, and most other modules here are reducers.
- `outlines` leaves plain data to native code, and `packed_classes` pickles a class only once.
- `classes`, `hooks` and `early_keys` carry the classes that a script defines.
- `derived`, `circles` and `own_new` carry the instances whose plain pickles would differ from them. Each
  checks its copy, and raises `StateError` if that cannot be made like the original.
- `references` and `stand_ins` give the reader its own object in place of a copy.
- `watch` and `checksums` tell whether anything in a pickle has changed since it was made, and
  `cached_results` whether a result inside a function's cache has.
- `digests`, `canonical` and `trust` compare a rebuilt result with the first.
"""
