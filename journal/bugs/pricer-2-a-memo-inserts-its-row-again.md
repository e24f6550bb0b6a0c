# pricer-2: a worker repeats the row that the driver's memo has inserted

## How it showed

A tester of pricing code found it. One booking became four with three workers.

## Cause

A worker repeats the calls that filled the driver's memo. Those had the guard of a set-up, which allows additions.

## Fix

They now have the guard of a fill, as in pricer-1.

## Tests

`test_2_` in `test_pricing_code.py`.

## Cost

Such a program raises `StateError` until the memo is declared `local`, or the write is moved out of it.
