# desk-22: A late import is refused beside an idle pool of threads (open)

Found by a tester of the clients and connectors. Its kind is other promise (model-labelled). The release was right.

**How it showed.** The driver imports `model`, which calls `config.rate()`, and then changes `config.RATE`. A task with an idle `ThreadPoolExecutor` imported `model`, and raised `StateError`. A read through `vars(config)` does the same. An import that gave work to an older pool raised after 60 s, which has no test.

**Promise.** The release gave one process's answer in each case. `docs/state.md` now describes these refusals, apart from that of `vars`, so they are a cost of the fix of actors-3.

**Cause.** `other_threads` in `_state/turns.py` counts a thread that only waits for work, so variables are not set back. `Turn.wait` also holds up the thread that the import is waiting for.

**Fix.** If every other thread is in a pool and no work item exists, only the import can wake one. Variables are then set back as in the release. Any other thread could see that, so the refusal stays for those, as [actors-3](actors-3-variables-beside-an-import.md) explains.

**Test.** `test_a_task_with_an_idle_pool_may_import_a_module_that_read_an_earlier_setting`.
