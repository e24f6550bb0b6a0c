"""The parts of audit_jobs.py. Only `judge` decides what is allowed; the rest act, and record."""
