"""Programs that change their modules before they start a pool."""

import textwrap

import pytest

from support.remedies import edit

PRELUDE = """
import concurrent.futures, multiprocessing, os, sys
sys.path.insert(0, os.environ["FOLDER"])

def in_a_pool(function, initializer=None):
    import tenure
    if os.environ["POOLS"] == "standard":
        pool = concurrent.futures.ProcessPoolExecutor(2, multiprocessing.get_context("fork"), initializer)
    else:
        tenure.is_initialized() or tenure.init(num_cpus=1)
        pool = tenure.Executor(2, initializer)
    with pool:
        return pool.submit(function).result()
"""


@pytest.fixture
def run(script, tmp_path):
    """Writes the modules, runs the one named `main` as a script, and returns what it prints."""

    def run(pools: str = "tenure", *, main: str, **modules: str) -> str:
        for name, source in modules.items():
            path = tmp_path / f"{name.replace('__in__', '/')}.py"
            path.parent.mkdir(exist_ok=True)
            path.write_text(textwrap.dedent(source))
        return script(PRELUDE + textwrap.dedent(main), POOLS=pools, FOLDER=str(tmp_path)).succeed(within_s=90)

    return run


def imported_first(module, names):
    """The remedy for a module whose import matters, though no call imports it or none does so in time."""
    return edit(
        "print(in_a_pool(", f"__import__('tenure').setup(__import__, {module!r}); print(in_a_pool(", names
    )
