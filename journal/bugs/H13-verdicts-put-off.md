# H13: verdicts were put off for ever

## How it showed

With most nodes silent, a short job every few minutes, or a scrape of a standby head, meant that they were never declared dead.

## Cause

A head in a minority withholds its verdicts for 5 minutes. A driver that came and went gave it a majority for a moment, which
started that time again. A standby's dashboard called its own head as a command would, which made it take over, with the same effect.

## Fix

The 5 minutes start again only once every member that was silent has been heard or declared dead. A standby closes the
connection of a visitor to its dashboard or metrics.

## Tests

`put_off_verdicts_for_ever`, `scrape_of_a_standby`, and two of `cluster/quorum.rs`.

## Cost

Cuts that follow each other within a verdict's 6 s, while some member stays silent, share one allowance of 5 minutes.

## Review

An independent search read the change, ran nothing against it, and found no mistake.

On real processes, standbys that were scraped several times a second took over within 2 s, four times. The 5 minutes were not attacked again.
