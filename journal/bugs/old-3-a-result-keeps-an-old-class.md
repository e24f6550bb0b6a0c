# old-3: a result's method uses a class that the script has defined again

## How it showed

A tester of the journal's admitted defects found it. A task gave 1 where a fork gives 2.

## Cause

A class that is only code is packed with the classes that it names, so its methods were not bound to the task's globals.

## Fix

A class that names another of the script's classes is no longer packed, if the script may bind that name again. One that names only itself still is, so an old instance's method makes instances of its own class.

## Tests

`a_results_method_uses_a_class_that_the_script_has_defined_again`.

## Cost

In a notebook, a call with such an argument costs about three times as much. [What a fill does](../what-a-fill-does.md) has the figure.
