# ray-83: the items of an `imap` saw a later value of a global

## How it showed

It was a known issue at 1acf5991. An iterator yielded functions, and the script meanwhile assigned to a global that only they use. Later calls had the new value.

## Cause

Only the variables of the function and of the classes' methods were noted at the call.

## Fix

`EarlierVariables` pickles every small variable that the script's inner code mentions, and keeps and watches the large ones.

## Tests

`only_an_iterators_functions_use`, `has_the_earlier_value_of_a_variable`.

## Cost

[The standard pool](../the-standard-pool.md) has the times.
