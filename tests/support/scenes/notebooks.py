"""Scripts and notebooks that change their variables between calls."""

import json
import os
import subprocess
import sys
import textwrap

import pytest


def cases(**by_name):
    return pytest.mark.parametrize("case", by_name.values(), ids=list(by_name))


def run_with(site, *command):
    """Runs a driver in another way than as a plain script, and returns the last line of its output."""
    own = {"TENURE_ADDRESS": site.cluster.address, "PYTHONPATH": str(site.root / "driver/site-packages")}
    ended = subprocess.run(
        [sys.executable, *command],
        cwd=site.root / "home/job",
        env=os.environ | own,
        capture_output=True,
        text=True,
        timeout=90,
    )
    assert ended.returncode == 0, ended.stderr
    return json.loads(ended.stdout.splitlines()[-1])


def run_notebook(site, *cells):
    site.write("home/job/cells.json", json.dumps([textwrap.dedent(it).strip() for it in cells]))
    site.write(
        "home/job/execute.py",
        """
        import json, nbclient
        from nbformat import v4

        notebook = v4.new_notebook(cells=[v4.new_code_cell(it) for it in json.load(open("cells.json"))])
        nbclient.NotebookClient(notebook, timeout=60, kernel_name="python3").execute()
        print("".join(it.text for it in notebook.cells[-1].outputs if it.get("name") == "stdout").strip())
        """,
    )
    return run_with(site, "execute.py")


PRECISION = """
    print([tenure.get(tenure.remote(lambda: precise.context.digits).remote(), timeout=60), precise.context.digits])
"""


def install_library(site):
    """It keeps its precision as mpmath does, in `mpmath.mp.dps`."""
    for side in ("driver", "node"):
        site.write(
            f"{side}/site-packages/precise.py", "import types\ncontext = types.SimpleNamespace(digits=15)"
        )
    site.add_nodes()
