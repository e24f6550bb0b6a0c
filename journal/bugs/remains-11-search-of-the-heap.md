# remains-11: the search for open files breaks another thread's `tuple`

**Found by** a tester of the fixes of attempts, before they were released.

**How it showed.** 35 of 60 calls of a threaded actor raised `SystemError`.

**Cause.** The list of all objects was held while other threads ran, and a tuple cannot grow while another reference to it exists.

**Fix.** The list is made, filtered and dropped without running any Python code.

**Test.** The tester's case with this id.
