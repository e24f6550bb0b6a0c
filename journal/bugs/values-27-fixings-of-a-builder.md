# values-27: A task with no per-worker object saw a builder's fixings

Found by the developer of the checks of values.

**How it showed.** A task counted one fixing where its caller had none.

**Cause.** The check ran only for tasks that were given such an object.

**Fix.** Once a builder has changed QuantLib's tables, a module or the environment, every task in its worker is checked. See [what a task leaves](../what-a-task-leaves.md), which has the cost.

**Test.** `a_task_with_no_per_worker_object_sees_no_fixings_of_a_builder`.
