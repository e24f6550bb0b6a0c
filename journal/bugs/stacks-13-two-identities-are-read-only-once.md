# stacks-13: two identities are read only once

## How it showed

A tester of older libraries and certificates found it. A head reads `--etcd-identity` and `--metrics-identity` only as it starts, so it goes on using an expired certificate.

## Cause

Nothing watches those two files.

## Fix

None has been built yet.

## Tests

`head_takes_its_renewed_certificate_for_etcd`, `head_takes_its_renewed_certificate_for_metrics`.
