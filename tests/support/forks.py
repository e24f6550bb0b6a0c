"""A fixture that runs six tasks on one CPU, and compares each with a fork of their caller."""

import textwrap

import pytest

RUN = """
import os, pickle, tenure

def in_a_fork(number):
    read, write = os.pipe()
    if not (pid := os.fork()):
        os.write(write, pickle.dumps(work(number)))
        os._exit(0)
    os.waitpid(pid, 0)
    return pickle.loads(os.read(read, 1 << 16))

expected = [in_a_fork(it) for it in range(6)]
tenure.init(num_cpus=1)
task = tenure.remote(lambda number: (work(number), os.getpid()))
values, pids = zip(*(tenure.get(task.remote(it)) for it in range(6)))
assert list(values) == expected, (values, expected)
print("workers", len(set(pids)))
"""


@pytest.fixture(params=["module", "script"])
def count_workers(request, script, tmp_path):
    """Runs the case's `work`, checks its answers, and returns how many workers it took."""

    def run(source, before=""):
        source = "import os\n" + textwrap.dedent(source)
        if request.param == "module":
            (tmp_path / "model.py").write_text(source)
            source = "from model import *"
        home = "model" if request.param == "module" else "__main__"
        program = script(f"import tenure\n{source}\n{before.replace('HOME', home)}\n{RUN}")
        program.succeed()
        return int(program.stdout.split("workers")[1])

    run.home = request.param
    return run


def fills_in_workers(folder):
    """How often they have called `FILL`. Forks and workers have different parents, and each fork fills."""
    return min(len(it.read_text().split()) for it in folder.glob("fills-*"))
