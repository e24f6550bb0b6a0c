# W104: a worker's import saw another state of a large value than the caller's did

## How it showed

The script ran `data.PRICES += 1` on 100,000 numbers, and then imported a module that sums them. Tasks, an Executor and Dask all had the old
sum.

## Cause

Around an import, only small values were compared, and only they are copied.

## Fix

A large value is compared too, if the new module's statements name it, or the functions that they may call do (`_import_reads.py`). That holds for an import inside another as well.

The script may change the value again after the import. A worker cannot be given the earlier state, which would need a copy of every large value at every import
([W50](W50-watching-modules.md)). So a pool sends the data that this import made of it, and what the modules which use that one made in turn. A worker takes what differs from its own (`_inheritance.py`).
Tasks did so already.

## Still open

After such a second change, what the import put in a default argument or a closure is still made from the last state. So is what a statement that draws has made. A large value that an import finds by a computed name is not compared.

## Tests

`inside_a_large_value_before_it` and `a_large_value_between_two_changes` in `tests/test_sent_state.py`. `what_travels_is_gone[W104]` is expected to fail, with a default argument.

## Cost

An import that uses a module with a large value compiles its source once more, and reads up to 64 MiB of each such value that it may name.
After a second change, a pool's start carries those modules' data.

## Review

An independent attack tried large registries, views and arrays that imports change, in tasks and in a pool. What one import did to an array was
taken for the script's change, so a pool's worker did it twice. A value that an import names is now compared after it too, which doubles the cost
above. The test is `does_not_repeat_what_one_import_did`.

## Review of the later fix

An independent attack found that a pool replaced every object of such a module that differed from the caller's, if only by a time or a process id.
A default argument then held another object than the variable, and rows that were added to it were lost. Now only the variables of statements that may
have read the large value, or something made of it, are sent. The test is "keeps its other objects". The rest was [W132](W132-corrected-objects.md).

A second attack found three more: an object that is also a default argument, a buffer from `empty_like`, and draws that every worker then shared. These stay the worker's own, as before the fix,
so they are made from the large value's last state. The tests are in `makes_what_the_callers_did_of`. The fix stays, since a total of that value is far more common.

## With patches for pools

[Pools now get patches too](R41-patches-for-pools.md). Each import has the values of its time, so this is fixed, up to [R41's limit](R41-routes-to-a-modules-setting.md#still-missed) of 256 MiB.
