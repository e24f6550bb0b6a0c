# old-17: the head's checks of forged messages had no test

## How it showed

The review of the known bugs listed it. It also notes that certificates never ran on several machines, and that a head with a stale policy file kills a running job.

## Cause

The real client stops before it sends a forged message, so no test of processes reached those checks.

## Fix

`crates/head/src/guard/tests.rs` gives the guard forged kills, reports and farewells. A load has also run three heads with certificates through takeovers and restores, on one machine.

The other two parts are open. Certificates have not run on several machines. A head cannot tell a stale policy from a new one that takes a user out of an account, since the file has no version, so every head must be given the same file.

## Tests

The four tests of `guard::tests`. What is open has none.

## Cost

None.
