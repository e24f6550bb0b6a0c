# oncall-8: A module that is reached by its name is neither compared nor restored

A tester of the operator's tools found it at e592424b. Its kind is "wrong answer" (model-labelled). 0.2.0 has it too.

**How it showed.** A function reached its model through `import_module`, `sys.modules`, `getattr` or `__subclasses__`. A resumed run had two dates, or
repeated its draws.

**The cause.** The walk in `variables.py` followed only the attributes that code names.

**The fix.** Code that imports by a name reaches all the job's modules. Code that looks attributes up by a text reaches all of those of a module that
it was given. Subclasses are followed if any code asks for them. A difference in such a variable has the name computed again.

**The test.** Run `pytest tests/resuming/test_seeds_and_lookups.py -k "looked_up or looks_up"`.
