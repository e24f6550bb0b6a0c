# review-2: A module's cached class is refused (fixed)

A second reader of changed tests found it at e1886c78. Its kind is "error in a sound program" (model-labelled). 0.2.0 has it too.

**How it showed.** A module has `engine = functools.cache(Engine)`. A task that calls it raises `StateError`, which says that a `getset_descriptor` cannot be pickled. With a cached function that calls the class, the task is right.

**The cause.** `functools.cache` copies the class's `__dict__` into the wrapper's, with the descriptors `__dict__` and `__weakref__`. The comparison of modules reads the wrapper's attributes.

**The fix.** The comparison leaves out those descriptors, which could never be digested. That alone let a second fault through. The wrapper has the class's name, so after `from model import engine` it was copied, and fresh workers repeated the draws of the instance's generator with no error. A cached class that a module's import has made is now sent by its variable's name, as a cached function is.

**The tests.** The case `a cached class` of `may_start_a_sequence_again`, and `tests/state/test_cached_classes.py`.
