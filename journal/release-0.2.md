# Preparing release 0.2.0

## Wrong answers that were not listed

The known issues must list every open bug. So the sections on what is left, in each journal page since c2763174, were compared with that list and with the stated limits.
Five sentences could mean a silent wrong answer, and a program was written for four. They are in `tests/state/test_state_leftovers.py`.

| The journal said | The program gave | Outcome |
|---|---|---|
| [A large global is checked only as a result's reads double](checked-copies.md#what-is-left). | A sensitivity of 0 for -1, from an ordinary bump that is undone | It raises. Every read is checked. |
| [An actor lacks some of a task's final checks](actors.md#left). | 0 for -1 after a bump to a part of a module. A task raised. | Listed |
| The same | 4096 for the size of an ignored file of 5 bytes. A task raised. | Listed |
| [A function that is assigned to `mpmath.sqrt` is missed](bugs/W310-functions-of-mpmath.md#review). | No wrong value | It has a passing test. |

Checking every read costs time only where the result's value of a large global differs from the task's. Beside a dict of 50,000 entries, such a read went from 0.35 to 2.9 µs of CPU time, in one run.
Where the values are equal it stayed at 0.06 µs.
