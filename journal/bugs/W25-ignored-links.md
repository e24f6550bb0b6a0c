# W25: ignored data behind a link vanished

## How it showed

A package's `scenarios` was a link to a folder, and git ignored it. A task found no scenarios, and reported a loss of 0.

## Cause

The search for files that are withheld did not follow links.

## Fix

It follows them, unless they lead round in a circle.

## Tests

`test_ignored_data_behind_a_link_does_not_silently_vanish`.

## Cost

By reasoning: the driver lists the linked folder once, and a node makes a placeholder for each of its files.

## Review

An independent review read the change, and found nothing.
