# squeeze-11: one flood costs another job its lines

## How it showed

A tester of scarce memory, slow links and priorities found it. One job prints a flood, and another job on that node loses lines of its log.

## Cause

All jobs share the one queue of `LogKeeper::append`, and the bytes that it drops are charged to whichever job appends next.

## Fix

None has been built yet.

## Tests

`has_every_line_beside_another_jobs_flood`.
