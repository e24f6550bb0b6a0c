"""A job's own packages, from `runtime_env={"uv": ...}` or `{"pip": ...}`.

The driver resolves the requirements once, into a `lock` that names each file and its hash. Each node builds
an `installation` from that, so every attempt and rebuild of a task has the same packages.
"""
