"""A script that is launched again and again under one run."""

import itertools
import json
import os
import sys
import textwrap

import pytest

from support.processes import Program, command
from support.s3 import S3Server
from support.trace import eventually

PRELUDE = """
import os, pathlib, signal, sys, time
import tenure
from support.trace import Trace

trace, RUN, env = Trace(pathlib.Path(os.environ["TRACE"])), os.environ["RUN"], os.environ.get

@tenure.remote
def square(x):
    trace.note("square")
    return x * x

def init(**options):
    local = {} if env("TENURE_ADDRESS") else {"num_cpus": 2, "object_store_memory": 256 << 20}
    tenure.init(resume=RUN, resume_despite=env("DESPITE", "").split(";"), **local, **options)
"""


class Launcher:
    def __init__(self, folder, trace, address):
        self.folder, self.trace, self.address = folder, trace, str(address)
        self._numbers = itertools.count()
        folder.mkdir()

    def write(self, source, name="night.py"):
        prelude = PRELUDE if name == "night.py" else ""
        (self.folder / name).parent.mkdir(parents=True, exist_ok=True)
        (self.folder / name).write_text(prelude + textwrap.dedent(source))

    def start(self, *arguments, **environment):
        own = {"RUN": self.address, "TRACE": str(self.trace.folder), "PYTHONDONTWRITEBYTECODE": "1"}
        log = self.folder.with_name(f"launch{next(self._numbers)}")
        return Program([sys.executable, "-u", self.folder / "night.py", *arguments], log, **own | environment)

    def succeed(self, *arguments, **environment):
        return self.start(*arguments, **environment).succeed().strip()

    def fail(self, *arguments, **environment):
        """The last line of its error."""
        program = self.start(*arguments, **environment)
        assert program.exit_code() == 1, program.output
        return program.stderr.strip().splitlines()[-1]

    def listed(self, *options):
        listing = command("runs", self.address, "--json", *options)
        assert listing.returncode == 0, listing.stderr
        return json.loads(listing.stdout)["runs"]

    def wait_until_saved(self, count):
        eventually(lambda: any(it["checkpoints"] >= count for it in self.listed()), f"{count} checkpoints")


@pytest.fixture
def night(tmp_path, trace):
    """A script whose run is in the folder `tmp_path / "run"`."""
    return Launcher(tmp_path / "project", trace, tmp_path / "run")


@pytest.fixture
def s3(tmp_path, private_machine):
    with S3Server(tmp_path / "s3") as server:
        os.environ.update(server.environment)
        yield server


@pytest.fixture(params=["folder", "bucket"])
def any_night(request, night):
    """A script whose run is in a folder, or in a bucket."""
    if request.param == "bucket":
        night.address = f"{request.getfixturevalue('s3').address}/nightly/run"
    return night
