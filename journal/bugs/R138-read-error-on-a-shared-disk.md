# R138: a read error that passes drops both copies of a doubted result (open)

A loss. Found by a tester, in the review of 2abdb65e. The cause was read in the code, and no fix has been tried.

## How it showed

A driver and its nodes were on one machine, whose disk failed reads for 2 s and damaged nothing. No process died. The driver read its
doubted results meanwhile, and 18 of 30 raised `NondeterministicTaskError` from then on. `put`s of the same size lose nothing, and
nor do the results if only the driver's disk fails. D15 says that a passing disk error loses nothing.

## Cause

A store waits out an I/O error only for a copy that `is_kept` (`store/shelf.rs:415`, `store/health.rs:59`). Neither of a doubted result's
two copies is. The owner's is dropped after two failed checks, the reader turns to the runner's, and that is dropped likewise, within
milliseconds. Neither store knows that its copy may be the last. [R120's review](R120-last-copy-in-reach.md#review) notes the first half.

## Proposed fix

Give a `Kind::Second` copy the patience of a kept one for `DiskError::Io`, and report it as stuck meanwhile, so that readers use the other.
When a second copy is dropped, mark the first as kept until there is a new one.

## Tests

`test_a_read_error_that_passes_loses_no_result_on_a_disk_that_a_node_and_its_driver_share`, in `tests/bugs/test_passing_faults.py`.
