# known-28: A late import made a task's curves recalculate

Found by an earlier review.

**How it showed.** An observer of a curve was notified twice by an import that never used QuantLib.

**Cause.** A repeated import has the evaluation date of the caller's import.

**Fix.** The earlier date is now set only when the import first calls QuantLib, which a profile function shows. Such a late import runs more slowly. An import that does use QuantLib needs the earlier date, and a process has only one.

**Test.** `notify_its_quantlib_curves`.

**What is left.** No fix was tried for an import that does use QuantLib. Under the task's date it would compute other values than the caller's, and QuantLib tells its observers of every move.
