# tools-19: nodes with a user of their own saved no checkpoint

A tester of the operator's tools found this. `init` succeeded, and every save failed with `Permission denied`, since the launch's folder was the driver's alone.

No mode would let that user in and keep all others out, unless the two share a group. So `init` now asks a worker, and raises with that remedy.
It costs one task, and waits up to 5 s for it. If no node has joined by then, the driver still only warns.

See `test_checkpoints_are_saved_by_nodes_that_have_a_user_of_their_own`.
