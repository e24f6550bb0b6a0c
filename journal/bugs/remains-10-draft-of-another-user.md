# remains-10: a command that runs as another user cannot write a draft

**Found by** a tester of the fixes to lost attempts. Its model-labelled kind is "crash or hang".

**How it showed.** The output's folder is open to all, and the draft's path is given to a command that runs as another user.
The command gets `EACCES`. It is a regression: the release is right.

**Cause.** `_make_folder` in `_api/drafts.py` always makes the draft's folders with mode 700.

**Fix.** The draft's folder takes the mode of the output's, for those who may read the file that is being replaced. The outer folder can be entered but not listed, so only a process that is given the path finds it. That costs a few more system calls.

**Test.** `tests/attempts/test_side_effects_of_clearing_up.py` has `test_a_command_that_runs_as_another_user_can_write_a_draft_in_an_open_folder`.
