# reports-16: registrations of serializers pile up

## How it showed

A tester of pools, queues and serializers found it. After 1,000 pairs of a registration and a removal, a call took over 20 times as long.

## Cause

Each was a set-up, and set-ups are only ever added.

## Fix

Each replaces the last one for its class.

## Tests

`serializers_that_have_been_removed_cost_later_calls_nothing`.

## Cost

None was seen.
