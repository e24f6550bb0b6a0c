# W305: a worker drops a formatter of pandas

## How it showed

In a review of [W169](W169-surroundings-of-the-driver.md). The script set `display.float_format` to a function of a module that imports pandas. A task imported that module inside its function, and formatted without it,
with no error. So did the worker's later tasks. Before W169's fix no task had the formatter.

## Cause

A worker makes the options as pandas is imported. That is inside the module's own import here, so the function does not exist yet, and the option is passed over.

## Tests

The case `W305` in `tests/test_drivers_surroundings.py`.

## Outcome

Fixed. An option whose function does not exist yet is made as the thread's outermost import ends, unless that import has set it. The case is "a formatter from the module that imports pandas".

## Review

A task and a pool were compared with the driver, for a module that also formats at import, and after a reset of the option. Nothing was found.
