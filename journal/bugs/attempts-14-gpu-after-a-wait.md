# attempts-14: a task goes on while another has its GPU

**Found by** a tester of attempts and workers.

**How it showed.** A task came back from `get` while its GPU was lent, because another GPU was free.

**Cause.** The test for a loan's end counted GPUs in total.

**Fix.** It also looks at the devices that the task's worker has.

**Test.** `test_a_task_that_has_waited_has_its_gpu_to_itself_again`.
