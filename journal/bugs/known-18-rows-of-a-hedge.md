# known-18: a task whose result is slow to fetch appends its rows twice

**Found by** reading the code, after backups had been kept from appending.

**Cause.** A hedge ran under the terms of an attempt after a fault, which may append.

**Fix.** Like a backup, it may not write or print unless its task has `backup=True`.

**Cost.** If such a task tries to, its owner calls off its hedges, and readers wait for the slow source.

**What is left.** After 20 s the source counts as failed, and the brief lets side effects repeat then. A hedge's children may still append.

**Test.** The simulator's `a_value_that_is_only_slow_to_fetch_is_made_again_without_appending`.

**Tried.** [K50's patch](K50-repeat-after-a-stall.md#a-second-fix-that-was-not-kept) stops a hedge that submits a task, but that hedge then ran again without end. The simulator's `download_is_stuck` shows the other part, and is expected to panic.
That part has no fix, since readers would wait without limit unless a stuck source counted as failed at some point.
