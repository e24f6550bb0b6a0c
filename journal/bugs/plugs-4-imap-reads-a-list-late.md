# plugs-4 and reports-1: `imap` read a list of built-in values late

## How it showed

A tester of pools and connectors found it. The calls saw the script's later edits to the rows. After `rows.clear()`, 5 of 100 values came, with no error.

## Cause

Only a list with objects that are not built in was copied at once.

## Fix

`imap` copies every built-in collection before it returns.

## Tests

`plugs_4_`, `imap_has_a_list_of_built_in_values`.

## Cost

The pickles of the whole list are in memory until their calls start, unless its items are numbers or text.
