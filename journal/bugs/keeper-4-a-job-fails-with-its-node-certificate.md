# keeper-4: a job fails with its node certificate

## How it showed

A tester of the operator's tools found it. The certificate of a submitted script's node expires or is revoked. The job fails for good, though it has restarts left.

## Cause

The script's certificate depends on its node's, and the error that ends its session is not counted as one that may pass.

## Fix

None has been built yet.

## Tests

`outlives_the_expiry_of_its_nodes_certificate`, `job_outlives_the_revocation_of_its_node`.
