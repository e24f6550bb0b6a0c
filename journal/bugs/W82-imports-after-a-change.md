# W82: a module that was imported after a change was sent whole (partly open)

## How it showed

After `config.ENV = "prod"; import model`, every function carried `model`'s table of 240 MB, and all workers had the driver's
`PID`. A plugin that was imported so registered twice. The fix of [W17](W17-changes-to-modules.md) caused these.

## Cause

Every variable of such a module counted as changed, and a registry was assigned before its plugin was imported.

## Fix

An import records the changes that it found. If a worker will have made just those, its own import stands. Otherwise the
variables travel as before. Registries are assigned after those imports.

**Still open:** if the import has read a variable that the driver changes again afterwards, a worker cannot repeat it, so its variables
travel, even a large table or a process id that a helper returned.
Since [W87](W87-changes-read-through-another-module.md), that includes a cache which it reads
through another module.

## Tests

`test_a_module_that_is_imported_after_a_change_keeps_the_values_of_its_own_process` and
`test_a_plugin_that_is_imported_after_a_change_registers_once`. The case `W82` of
`test_an_import_that_adds_to_what_the_driver_does_keeps_the_values_of_its_own_process` is expected to fail.

## Cost

A task raises if its node preloads such a module, since that import came before the change.

## Review

An independent attack tried imports after a counter, a cache and a second change. Classes, enums and sentinels held, but see
[W101](W101-modules-named-by-chance.md) and [W102](W102-more-values-of-one-process.md).
