# stacks-13: two identities are read only once

## How it showed

A tester of older libraries and of certificates found it. A head went on using its first `--etcd-identity` and `--metrics-identity` after they had been renewed.

## Cause

It read those files only as it started.

## Fix

It reads etcd's files again after each call that fails, and that of the metrics every 2 s. A file that cannot be used leaves the last good one in use.

## Tests

`takes_its_renewed_certificate_for_etcd` and `takes_its_renewed_certificate_for_metrics`.

## Cost

None.
