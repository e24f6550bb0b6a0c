"""Generator tasks, whose items can be read while they run. See docs/generators.md."""

from tenure._streams.generator import ObjectRefGenerator

__all__ = ["ObjectRefGenerator"]
