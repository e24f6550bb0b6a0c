# lastlook-4: A row and a column in one result cannot be written to (open)

A tester of the last fixes to values, generators and exit handlers found it. It came with cfa2ab8c. 0.2.0 and 0b8efb89 are right. Its kind is "other" (model-labelled).

**How it showed.** After `return paths[0], paths[:, -1]`, the caller's `last_prices.sort()` raised.

**The cause.** `slices._frozen` makes read-only copies, on purpose, since a write to the one cell that they share would be missed.

**A proposed fix.** Leave the copies writable, as `pickle` does, at the price of that cell.

**The test.** See `test_a_column_that_is_returned_beside_a_row_may_be_sorted`.
