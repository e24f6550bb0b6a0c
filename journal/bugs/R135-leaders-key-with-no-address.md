# R135: etcd's key does not say which head leads

Found by a tester, in the review of fb957a63.

## How it showed

With `--host 0.0.0.0`, as in deploy/tenure-head.service, the key has `0.0.0.0:7411` whichever head leads. An earlier tester saw this once, and left no
test.

It breaks operating.md's "its address is in etcd's key `/tenure/leader`".

## Cause

Files and lines are those of fb957a63.

`Keys::leader` (crates/head/src/etcd/keys.rs:105) writes the address that the head listens on.

## Fix

A head that listens on every interface writes its machine's hostname and its port.

## Tests

`test_etcds_key_says_which_head_leads` in `tests/bugs/test_operators_procedures.py`.

## Review

The change was read, and nothing was found.
