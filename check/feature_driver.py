"""Runs `feature_load.py` in a driver. Only a script in a file can be resumed, so `python -c` will not do."""

import sys

import feature_load
import load
from record import scratch

address, seed, driver = sys.argv[1:]
options = {"name": driver, "account": driver, "resume": str(scratch(f"runs/{driver}"))}
load.main(address, f"{seed} {driver}", feature_load.Features, feature_load.LANES, **options)
