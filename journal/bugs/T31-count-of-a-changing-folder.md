# T31: a test counted a folder while a node renamed a file in it, and failed now and then

## How it showed

`test_a_node_leaves_nothing[default-SIGKILL]` raised `FileNotFoundError` once, on a loaded machine. No promise was broken.

## Cause

The tests' `disk_bytes` lists a folder and then asks for each file's size. The second node was filling its cache of code meanwhile, and renamed a draft between the two.

## Fix

`disk_bytes` counts again if a file has gone. It skips none, so a renamed file is counted under its new name. The test and its limit are unchanged.

## Tests

That test. It has no test of its own, since only the tests' code changed.

## Cost

None.
