# pools-4: the store's spill file counted as a file of each task

## How it showed

The fixer of attempts saw that a task which submits itself again had become two to three times slower. A profile showed each task listing its open files.

## Cause

The record of a call's effects lists the open files again only while some are open for writing. It took the store's spill file for one, so that was always so. A spill during a task would also have counted as its effect.

## Fix

That file is left out.

## Tests

`the_stores_spill_file_is_none_of_the_files_that_a_task_has_open`.
