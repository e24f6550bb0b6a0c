# values-26: Workers repeated the draws of the script's generator

Found by the developer of the checks of values.

**How it showed.** Two tasks on two workers returned the same random number.

**Cause.** Each worker had a copy, and only modules' generators were watched.

**Fix.** A draw from a second copy raises. See [repeated draws](../repeated-draws.md).

**Test.** `test_copied_generators.py`.
