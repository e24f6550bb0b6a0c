# W82: a module that was imported after a change was sent whole (partly open)

## How it showed

After `config.ENV = "prod"; import model`, every function carried `model`'s table of 240 MB, and all workers had the driver's
`PID`. A plugin that was imported so registered twice. The fix of [W17](W17-changes-to-modules.md) caused these.

## Cause

Every variable of such a module counted as changed, and a registry was assigned before its plugin was imported.

## Fix

An import records the changes that it found. If a worker will have made just those, its own import stands. Otherwise the
variables travel as before. Registries are assigned after those imports.

If the import has read a variable that the driver changes again afterwards, a worker cannot repeat it, so its variables travel, even a large table.
Since [W87](W87-changes-read-through-another-module.md), that includes a cache which it reads through another module.
A process id or a host's name that a helper returned stays behind: the value is the driver's own, and the helper's code can reach `getpid` or `gethostname` (`_loaders.py`).

**Still open:** any other value of one process travels, such as a helper's temporary path, or a label made of a setting and the process id.
And a worker imports the module with the later value, before it assigns the driver's variables. So an import that opens `f"curve-{config.DAY}"` raises if the later file does not exist.

## Tests

`test_a_module_that_is_imported_after_a_change_keeps_the_values_of_its_own_process` and
`test_a_plugin_that_is_imported_after_a_change_registers_once`. `an_import_that_adds_to_what_the_driver_does` has the helper.
`what_travels_is_gone[W82]` is expected to fail, with such a label. So is `W82-error`, whose import cannot run with the later value.

## Cost

A task raises if its node preloads such a module, since that import came before the change.

## Review

An independent attack tried imports after a counter, a cache and a second change. Classes, enums and sentinels held, but see
[W101](W101-modules-named-by-chance.md) and [W102](W102-more-values-of-one-process.md).

## Review of the later fix

The rule for a helper's process id or host name was read, and no program was run against it but its test. It needs both the driver's own value and code that can reach `getpid` or `gethostname`.

A second attack ran two. A helper's process id is each worker's own, as intended. But a program that names its run by that id had got the driver's, by way of this bug, and no longer does.
`what_travels_is_gone[W82-run]` is expected to fail. The fix stays, since the same module has each worker's id whenever the driver makes no second change.

## Why the rest stays

`W82` and `W82-run` need opposite things of one statement. After `LABEL = helper()`, one task compares the label with its own process id, and another with the driver's label. In one process both hold.
In two, a label can only be one of them, and the module's source and values are the same in both programs. The same goes for a temporary path, which one program uses for scratch files and another shares with its tasks.

## An attempt

We had workers repeat such an import with the earlier values, where those were small data, and sent none of the module's variables. We undid that. Of six programs it mended the label, and broke three that are right without it, with no error.
Tasks no longer had the driver's temporary folder, the name of its run, or the time of its import. A fourth, whose import reads a file that has changed since, got the later contents in place of an error.

No fix is left for the label. One is left to try for the error: to repeat the import with the earlier values, and still send the variables. An import that makes or clears a folder named by the variable would then do so to the driver's.

## With patches

[Patches](R41-routes-to-a-modules-setting.md#fix) have narrowed it. For tasks, no module is sent whole any more. Each import has the values of its time, so `W82` and `W82-error` pass. `W82-run` stays open, since it needs the opposite of `W82`.

## With patches for pools

[Pools now get patches too](R41-patches-for-pools.md). Their imports have the values of their time.

## Outcome

None. A module with `ID = os.getpid()` was run with two scripts, as a task and in a pool. One compares the call's `ID` with the call's own process id, and is right. The other compares it with the driver's `ID`, and is wrong.
The module and the call are the same in both, and one process is right in both.
