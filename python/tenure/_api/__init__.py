"""The calls that the package exports."""
