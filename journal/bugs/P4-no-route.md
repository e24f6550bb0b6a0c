# P4: a node did not wait for a name, and `init` raised the wrong class

## How it showed

A node exited if its head's name did not resolve yet. With no route, `init` raised a bare `TenureError`.

## Cause

A node finds the address to advertise from its route to the head, before it listens, and took a failure as final.

## Fix

`tenure node` warns once, and tries again every half second until a signal comes. `init` raises `ClusterConnectionError`.

## Tests

`does_not_resolve_yet` and `no_route`.

## Cost

A node with a misspelt head now warns and waits, where it used to exit.

## Review

An independent search read the change, ran nothing against it, and found no mistake.

A second review sent SIGTERM and SIGINT to a node that was waiting for a name. It ended with 0 each time.
