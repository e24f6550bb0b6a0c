# seams-3: a handed-over result of an unverified input is lost

## How it showed

A reviewer of the core's design found it. A task handed over a pending child that read a handle with `verify=False`. After one node died, reads of the child raised `NondeterministicTaskError`.

## Cause

The twin took over the lender's doubt, and never applied the rule for unverified inputs. The lender's recipe had a snapshot of that input, and the twin's names the input itself.

## Fix

A twin's values go through `doubted::reads_unverified`, as an attempt's outputs do.

## Tests

`of_an_unverified_input_outlives_its_node`.

## Cost

Such a twin gets a second copy, as the same result would if the caller had submitted it.
