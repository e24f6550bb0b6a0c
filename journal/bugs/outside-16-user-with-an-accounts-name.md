# outside-16: a user gets the rules of an account with the same name (open)

**Found by** a tester of what we assume of other tools.

**How it showed.** A job that named no account got that account's cap, or was refused by its `users`. It should have had the defaults.

**Cause**, as the tester gave it. `Accounts::admit` looks for the user's name among the policy's accounts.

**Test.** `tests/scheduling/test_priorities_and_actors.py` has `test_a_user_with_an_accounts_name_has_the_defaults`. That file's `OPEN_CASES` lists what still fails.
