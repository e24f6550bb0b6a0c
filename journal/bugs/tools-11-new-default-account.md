# tools-11: A new default account does not reach running jobs

A tester of the operator's tools found it at e24b8baa. Its kind is "other promise" (model-labelled).

**What it takes.** Plain use: `[accounts.default]` with a cap is added to the policy while a job that named no account runs.

**How it showed.** The head logs that the policy is in force, and the job goes on starting tasks under `max_cpus = 0`.

**The promise.** `docs/sharing.md`: a job that names no account "gets the one called `default`", and a change takes effect "for running jobs too".

**The cause.** `Accounts::admit` in `crates/core/src/types/accounts.rs` fixes the account as the user's name, and the job forgets that it named none. outside-16 has the same root.

**The fix.** Such a job carries its user's name behind a character that no policy's name may have. Every node and the head find its account under the policy that is in force. No cost was measured.

**The test.** `test_a_cap_on_the_default_account_reaches_a_running_job`.
