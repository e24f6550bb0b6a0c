# actors-27: A class with an abstract base cannot travel with a table of its own objects

Found while testing the fix of actors-4. It needs no actor. A task fails with `TypeError: Can't instantiate abstract class`, if the method that the class implements reads a global that has objects of that class.

**Cause.** By reading, those objects are loaded before the class has its methods, so it is still abstract.

**Fix.** A class that implements all of an abstract base is marked as concrete before its methods are loaded.

**Test.** `test_a_class_with_an_abstract_base_travels_with_a_table_of_its_own_objects`.
