# P8: `status` went back to figures from before a cut

## How it showed

Long after every store was empty, `tenure status` showed their old sizes for a moment.

## Cause

A connection that a member had given up delivered its heartbeats once the cut had healed, and the head took them for new.

## Fix

The head ignores heartbeats and demands on a connection that is older than the member's latest.

## Tests

`status_does_not_go_back`.

## Cost

None.

## Review

An independent search read the change, ran nothing against it, and found no mistake.

On real processes, `status` did not go back after four cuts of 1.5 to 4.5 s.
