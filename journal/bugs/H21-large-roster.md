# H21: no head could lead a fleet with large profiles

## How it showed

When 1.5 MiB of profiles arrived together, each head in turn retried a request that etcd refused, until it was deposed.

## Cause

Records were batched by their number.

## Fix

They are batched by a bound on their size, 256 KiB to a request.

## Tests

`roster_is_larger`.

## Cost

More requests for a large roster. A single profile over etcd's limit is still refused by it.

## Review

An independent search read the change, ran nothing against it, and found no mistake.

On real processes, 18 nodes with 2 MiB of profiles outlasted four kills of a head, and `status` was right within 2 s of each.
