# actors-3: A late import showed other threads old values

Found by a tester of actors. While one thread imported a module, others saw `config.RATE` as 0.01 for 0.05.
After a first fix, `test_calls_that_import_a_module_at_once_all_see_its_assigned_value` still failed once on a busy machine.

**Cause.** A repeated import set the assigned variables back for the whole process. A new module was also visible as soon as its own code had run, before it had its values and plugins and before it was compared.

**The first fix failed.** It marked the module as initializing again just after Python had unmarked it, and a thread could run in between.
It covered only the module that was asked for, and not those imported with it or reached through their package.
It also guessed from their stacks that other threads would not wake.

**Fix.** Threads take turns at repeated imports (`_state/turns.py`). A turn covers the plugins, the values and the comparison.

- A new module is guarded from before it enters `sys.modules` until the turn ends. Another thread waits at its first attribute, however it came by the module.
- A module that other threads already have is never set back. The importing thread alone reads and writes the earlier values, through the module's class. Declared values of libraries are not set back either.
- With no other thread, variables are set back as before. An actor's idle threads do not count, since no call starts during such a turn.
- A thread that the import starts takes part in the turn. An older thread goes on if the import has stood still for 5 s and no new module has values or plugins. Otherwise the task raises after 60 s.

Pausing every other thread was considered and not built. It needs private calls of the interpreter, and a paused thread may hold a lock that the import needs.

**Cost.** Late imports no longer overlap. Beside any other thread, an import raises `StateError` if its outcome depends on an earlier value that it reads through a function of an already loaded module. That used to work if the other threads happened to be waiting. An import that reads `config.RATE` directly beside a running thread used to raise, and now works.

**Tests.** `tests/state/test_imports_beside_threads.py` stops the importing thread at each step while another looks. Ten of its twelve cases failed before the fix, and the other two guard against deadlocks.
