# values-19: a write to one column of a frame changed another

## How it showed

A tester of values and state found it. The second had been assigned from the first.

## Cause

A column was parted only from those of earlier frames.

## Fix

It is parted from every earlier column.

## Tests

`its_copy_in_the_same_frame_alone` and `two_columns_with_one_array`.

## Cost

Such a column is stored twice.
