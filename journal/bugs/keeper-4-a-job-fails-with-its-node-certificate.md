# keeper-4: a job fails with its node's certificate

## How it showed

A tester of the operator's tools found it. The certificate of a submitted script's node expired or was revoked. The job failed for good, though it had restarts left.

## Cause

The script's certificate depends on its node's, and its session ended with a plain `TenureError`, which does not count as an error that may pass.

## Fix

A session that a head refuses ends with `ClusterConnectionError`, as a refused `init` does. A node whose certificate has expired claims no launch.

## Tests

`outlives_the_expiry_of_its_nodes_certificate` and `outlives_the_revocation_of_its_node`.

## Cost

None.
