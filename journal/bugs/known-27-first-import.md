# known-27: A module that only tasks import had other values in each worker

Found by an earlier review.

**How it showed.** A module computed a variable from a setting. After the setting had changed, tasks had a new value, where one process keeps the first.

**Cause.** Each worker imported the module afresh, and nothing compared those imports.

**Fix.** The driver records the first import of each such module, with the settings that it may have read and the digests of its variables. A later import that differs in both raises. If the tasks have only changed their own environment, and the first was submitted earlier, the later import gets the first one's variables, which mends the regression. To do that for the driver's changes too would silently change the numbers of programs that relied on 0.2.0, so those raise. Of an installed module, only decimal numbers are compared. The cost is one more reading of a worker's modules, and up to two questions to the driver, for each such import. The driver's own later import is not compared.

**Test.** `test_modules_that_only_tasks_import.py`.

**What is left.** No fix was tried for the driver's own later import.
