"""The programs that `shapes.py` times. Workers import them by name, so this file imports nothing."""
