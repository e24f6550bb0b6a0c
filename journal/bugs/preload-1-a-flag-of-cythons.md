# preload-1: a flag of Cython's in the driver cost a job its preloaded modules

Found by two full runs of the tests.

## How it showed

Cases of `test_imports.py` failed in two of 32 pytest processes. The worker imported the preloaded module again.

## Cause

A look inside one of those processes showed `cline_in_traceback` in its module `cython_runtime`. With that datum the driver took the module for one that the program had made by hand. A worker has it too, and so forgot all that its fork server had loaded. Which library had set the flag is not known.

## Fix

`cython_runtime` never counts as made by hand. This fix was first dropped as an unproved guess, since errors of PyArrow and frozenlist did not set the flag. The file was given a process of its own meanwhile, and keeps it.

## Test

`flag_that_cython_leaves`.
