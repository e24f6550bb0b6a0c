# review-2: A module's cached class is refused (open)

A second reader of changed tests found it at e1886c78. Its kind is "error in a sound program" (model-labelled). 0.2.0 has it too.

**How it showed.** A module has `engine = functools.cache(Engine)`. A task that calls it raises `StateError`, which says that a `getset_descriptor` cannot be pickled. With a cached function that calls the class, the task is right.

**The likely cause.** `functools.cache` copies the class's `__dict__` into the wrapper's, with the descriptors `__dict__` and `__weakref__`. The comparison of modules reads the wrapper's attributes. No fix was tried.

**The test.** Run `pytest tests -k may_start_a_sequence_again`. The case `a cached class` is expected to fail.
