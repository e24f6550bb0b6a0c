# relaunch-4: a counter on a function has the launch refused

Found by a tester of version 2 of saved runs. It is a crash (model-labelled). The release does not have it.

## How it showed

A decorator counted calls with `wrapper.calls += 1`. The unchanged program got `ResumeError` at its second name. A counter on a class is refused too, also by the release.

## Cause

`Variables._visit_function` reads a function's attributes as plain inputs, and only globals and cells count as assigned by a call.

## Fix

A function's attributes count as variables that calls may assign.

## Test

See `counter_on_a_function` in `tests/resuming/test_sound_relaunches.py`.
