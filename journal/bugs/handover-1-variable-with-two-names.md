# handover-1: A variable with two names gets a skipped call's additions twice

A tester of the fixes to saved runs found it. Its kind is "wrong answer" (model-labelled). It is a regression from e0fcd2d9.

**How it showed.** Two nested functions added to one total, and a resumed launch had 770 for 440. If one of them read it, later names were computed
from the wrong total and saved.

**The cause.** A cell has a name for each function that has it, and a list has one for each module. Additions were recorded under each name.

**The fix.** They are recorded once for each list, cell or module's variable. One that is read under any name is an ordinary input. A list that the
script has imported is restored even if the script itself only adds to it, since its module can read it.

**The test.** Run `pytest tests/resuming/test_tallies.py -k "two_names or imported_list"`.
