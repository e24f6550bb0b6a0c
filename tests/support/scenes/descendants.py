"""Tasks whose descendants write files."""

import gzip

from cluster import wait_until

MARKS = """
        import gzip, pathlib, subprocess

        FOLDER = pathlib.Path(sys.argv[1])

        def is_first(name):
            was_there = (FOLDER / name).exists()
            (FOLDER / name).touch()
            return not was_there

        def wait_for(name, seconds=60):
            deadline = time.monotonic() + seconds
            while not (FOLDER / name).exists() and time.monotonic() < deadline:
                time.sleep(0.02)
            return (FOLDER / name).exists()
"""


ROWS = "0\n1\n2\n"


def wait_for(driver, name):
    wait_until((driver.folder / name).exists, 60, name)


def unzipped(path):
    try:
        return gzip.decompress(path.read_bytes()).decode()
    except Exception as error:
        return type(error).__name__
