"""The fork server of a node, and the life of each worker that it starts."""
