# pyside-1: a `put` value had an old class attribute

## How it showed

A reviewer who looked for known causes in other places found it. The class had a handle, or a function had made it, or the attribute was an enum member's.

## Cause

Those classes had no versions, since a watch would have kept them alive.

## Fix

The first two are held weakly, and compared by checksums. An enum is watched like any class, with its members.

## Tests

`a_put_value_has_the_class_attributes` and `a_call_has_the_number_of_its_time`.

## Cost

Each call that is given such a value reads the first two kinds of class again.
