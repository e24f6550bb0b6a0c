# outside-16: a user gets the rules of an account with the same name

**Found by** a tester of what tenure assumes of other systems.

**How it showed.** The user `research` named no account, and got the cap of `[accounts.research]`. The manual promises the defaults.

**Cause.** The user's name was looked up among the policy's accounts.

**Fix.** It is that of [tools-11](tools-11-new-default-account.md). A user who relied on the old behaviour must now name the account.

**Test.** `test_a_user_with_an_accounts_name_has_the_defaults`.
