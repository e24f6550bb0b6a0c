# traders-6: A record array arrives with a copy of its class (open)

A tester of the clients and connectors found it at 0b8efb89. 0.2.0 has it too. Its kind is "wrong answer" (model-labelled).

**How it showed.** `numpy.zeros(...).view(numpy.recarray)` was a task's argument. `book[0]` raised inside NumPy's `super()`. Programs that import pandas are right.

**The cause,** from reading. Probably that the class names the module `numpy.rec`, which NumPy loads lazily. cloudpickle sends a class by value if its module is not in `sys.modules`.

**A proposed fix.** Import an installed class's module before deciding to send it by value. It has not been tried, for lack of time.

**The test.** Run `pytest --runxfail tests -k a_record_array_arrives_with_its_class`.
