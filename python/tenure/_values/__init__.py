"""How values, classes and exceptions are pickled, and how a rebuilt result is compared with the first.

- `pickling` is the pickler. It chooses a reducer for each class, and most other modules here are reducers.
- `outlines` leaves plain data to native code, and `packed_classes` pickles a class only once.
- `classes`, `hooks` and `early_keys` carry the classes that a script defines.
- `derived`, `circles` and `own_new` carry the instances whose plain pickles would differ from them. Each
  checks its copy, and raises `StateError` if that cannot be made like the original.
- `reach` is the one walk over what a value leads to, and `stand_ins` replaces some objects in a pickle.
- `digests`, `canonical` and `trust` compare a rebuilt result with the first.
"""
