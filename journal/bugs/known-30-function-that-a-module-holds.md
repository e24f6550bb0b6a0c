# known-30: A task had two copies of a function that a module holds

Found by an earlier review.

**How it showed.** After `hooks.PRICE = price`, `hooks.PRICE is price` was false in a task.

**Cause.** The module's value and the task's function are separate pickles.

**Fix.** While a task runs, its copy takes the module's place, by the code that pools already used. A module that the task first imports after its start keeps its own copy for that task.

**Test.** `function_that_a_module_holds_is_the_tasks`.

**Second pass.** The task's copy now also takes that place after each of the task's imports.

**Its test.** `a_module_that_a_task_imports_late_holds`.
