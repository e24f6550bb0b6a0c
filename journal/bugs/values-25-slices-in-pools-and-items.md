# values-25: An array and its slice are parted in a pool's call or a batch's item

Found by a tester of values. Its kind is wrong answer (model-labelled).

**How it showed.** A call of an Executor was given a matrix and its first column. It filled the column, and the matrix's sum was still 0.

**Cause.** A pickle that might have several calls or items joined only the slices among its variables. A pool's results joined none.

**Fix.** Every call, result and item keeps its own slices together. A pool then pickles the calls apart, as for [desk-1](desk-1-windows-shared-within-a-batch.md), and a batch's worker already copies whatever its items share. A call that counted on a process pool's separate copies must now make its own.

**Tests.** `test_an_array_and_its_slice_stay_together_in_an_argument` and `test_each_call_has_its_own_slices_together`.
