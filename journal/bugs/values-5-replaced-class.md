# values-5: a `put` value used a class that the script had replaced

## How it showed

A tester of values and state found it. After `DayCount = Act365` its method still used `Act360`.

## Cause

A packed class has its own globals, which the variable that was sent did not reach.

## Fix

A `put` packs no class that mentions a global. A global that is a module is followed too.

## Tests

`a_class_that_the_script_has_replaced`.

## Cost

Such a class is loaded with each read of the value.
