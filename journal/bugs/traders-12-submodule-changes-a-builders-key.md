# traders-12: A submodule that a builder loads makes it run again

A tester of the clients and connectors found it at 0b8efb89. 0.2.0 has it too. Its kind is "lost data" (model-labelled).

**How it showed.** A builder used `numpy.polynomial` after a plain `import numpy`, and opened a file with `"w"`. The second function's task built it again, and the first one's rows went, with no error. With `import numpy.polynomial` it is built once.

**The cause.** The digest by which a worker knows a builder had cloudpickle's list of the loaded submodules that the builder names. The first build added one.

**The fix.** The digest leaves that list out.

**The test.** Run `pytest tests -k a_builder_that_loads_a_submodule_runs_once`.
