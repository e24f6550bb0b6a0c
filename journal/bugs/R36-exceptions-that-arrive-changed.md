# R36: an exception loses what a parent added, or its class inside a group (open)

Found by a tester, in the review of e9aff426.

## How it showed

An exception loses what a parent added to it, or its class inside a group.

## Cause

Files and lines are those of e9aff426.

- [client 11](../finds/client.md#11-smaller-ones) has the cases and their causes.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The 2 cases of R36 in `tests/bugs/open.txt`, from `test_client.py`. `pytest --runxfail tests/bugs -k "raised_it_again or init_takes_other_arguments"` runs those and their controls.
