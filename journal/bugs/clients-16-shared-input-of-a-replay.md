# clients-16: `replay` gave one object to two tasks

## How it showed

A tester of batches and connectors found it. One's sort reached the other.

## Cause

An input that had been made again was returned with no copy.

## Fix

Each reader gets a copy.

## Tests

`an_input_that_it_makes_again`.

## Cost

None was measured, and none is expected.
