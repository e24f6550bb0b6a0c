# actors-26: A method could not read `Desk.LIMIT`

Found by a tester of actors. It raised `AttributeError`.

**Cause.** The name is that of the wrapper which `remote` makes.

**Fix.** The wrapper passes on its class's attributes.

**Tests.** `test_a_method_reads_a_class_attribute_by_its_classs_name`.
