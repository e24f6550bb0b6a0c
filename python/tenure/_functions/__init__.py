"""A task's function with its state: as the caller sends it, and as a worker loads it."""
