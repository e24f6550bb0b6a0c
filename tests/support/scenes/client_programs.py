"""What the tests that compare batches, pools and replays with one process share."""

import json
import textwrap

import pytest

# With one CPU, one worker runs all the tasks, as it runs many of them on any cluster.
START = """
import json, time
import numpy as np
import pandas as pd
import tenure
from tenure.exceptions import StateError

tenure.init(num_cpus=1, object_store_memory=256 << 20)

def report(call, *clear_errors):
    try:
        print(json.dumps(call()))
    except (StateError, *clear_errors):
        print(json.dumps("refused"))
"""


@pytest.fixture
def answer(script):
    """What the program gives to `report`, or "refused" if that raises a clear error."""

    def run(*pieces):
        source = "\n".join(map(textwrap.dedent, (START, *pieces)))
        return json.loads(script(source).succeed().splitlines()[-1])

    return run


# An item that raises fails alone

ERRORS = """
    import asyncio

    def work(number):
        if number == 50:
            raise {error}
        return number

    def failures():
        batch = tenure.remote(work).map(range(100), chunksize=20)
        return [at for at, it in enumerate(batch.values(return_exceptions=True)) if it != at]

    def delivered():
        values = []
        with tenure.Executor(1) as pool:
            try:
                values.extend(pool.map(work, range(100)))
            except BaseException:
                return len(values)
"""
