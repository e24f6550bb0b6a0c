# traders-6: A record array arrives with a copy of its class (fixed)

A tester of the clients and connectors found it at 0b8efb89. 0.2.0 has it too. Its kind is "wrong answer" (model-labelled).

**How it showed.** `numpy.zeros(...).view(numpy.recarray)` was a task's argument. `book[0]` raised inside NumPy's `super()`.

**The cause.** The class names the module `numpy.rec`, which NumPy loads lazily. cloudpickle sends a class by value if its module is not in `sys.modules`. `numpy.record`, `numpy.typing.NBitBase` and some protocols of pandas are of the same kind.

**The fix.** If the module that a class names is installed but not loaded, the class is sent by the name under which a loaded module of its library has it (`_values/exported_classes.py`). Pools and executors do the same. The module is not imported, because a saved run's digests depend on which modules are loaded.

**The tests.** `test_a_record_array_arrives_with_its_class`, and `tests/values/test_exported_classes.py`.
