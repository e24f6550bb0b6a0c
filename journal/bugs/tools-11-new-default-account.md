# tools-11: A new default account does not reach running jobs (open)

A tester of the operator's tools found it at e24b8baa. Its kind is "other promise" (model-labelled).

**What it takes.** Plain use: `[accounts.default]` with a cap is added to the policy while a job that named no account runs.

**How it showed.** The head logs that the policy is in force, and the job goes on starting tasks under `max_cpus = 0`.

**The promise.** `docs/sharing.md`: a job that names no account "gets the one called `default`", and a change takes effect "for running jobs too".

**The cause**, from reading the code. `Accounts::admit` in `crates/core/src/types/accounts.rs` fixes the account as the user's name, and the job forgets that it named none. outside-16 has the same root.

**A way round it.** Always have a default account, or add one with the user's name.

**A proposed fix.** Keep in the job whether it named an account, and resolve the rest under each policy.

**The test.** Run `pytest --runxfail tests/scheduling/test_changes_of_policy.py -k "default_account_reaches"`.
