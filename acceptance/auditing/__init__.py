"""The parts of audit.py. Only `judge` decides what is allowed; the rest act, and record."""
