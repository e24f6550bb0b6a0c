"""Under a umask of 0, no feature leaves anything of a job's that another user can read or write."""

import os
import stat
from pathlib import Path

import pytest

from support.processes import command
from support.scenes.operators import closed_home as closed_home
from support.scenes.operators import indexes as indexes
from support.scenes.operators import office as office
from support.scenes.operators import temporary as temporary

EVERY_FEATURE = """
    import dask, joblib, numpy, model, tenure.dask

    files = {"working_dir": os.environ["DESK"], "py_modules": [model], "uv": ["curves"]}
    tenure.init(os.environ["CLUSTER"], resume=os.environ["RUN"], runtime_env=files, object_store_memory=32 << 20)

    @tenure.remote(num_cpus=0)
    class Book:
        def rows(self):
            yield from range(3)

    price = tenure.remote(model.price)
    spilled = [price.options(keep=True).remote(numpy.full(1 << 20, it)) for it in range(8)]
    tenure.get([tenure.checkpoint("one", price.remote, 1), tenure.checkpoint("all", price.map, range(9))])
    tenure.get([price.remote(tenure.per_worker(dict)), *(book := Book.remote()).rows.remote()])
    tenure.wait(spilled, num_returns=8, fetch_local=False)
    with tenure.Executor(1) as executor:
        executor.submit(abs, 1).result()
    joblib.Parallel(2, backend="tenure")(joblib.delayed(len)(numpy.ones(1 << 18)) for _ in range(2))
    dask.delayed(abs)(1).compute(scheduler=tenure.dask.get)
    with tenure.output(os.environ["REPORT"]) as draft:
        draft.write_text("half")
        print("all have run")
        pause()
    os.remove(os.environ["REPORT"])  # The program's own file has the mode that its umask gives.
"""


def open_to_others(folder):
    """Nothing below a closed folder can be reached, so only this one's entries count."""
    return [it for it in folder.iterdir() if it.lstat().st_mode & (stat.S_IRWXG | stat.S_IRWXO)]


@pytest.fixture
def no_umask(office, temporary, closed_home, indexes):
    indexes[0].publish("curves", "")
    office.write("job/model.py", "import os\ndef price(it): print('priced'); return it")
    office.write(
        "desk/night.py", "import tenure\ntenure.init(resume=True)\nopen('report', 'w').write('done')"
    )
    before = os.umask(0)
    yield
    os.umask(before)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can make a home outside its own")
@pytest.mark.parametrize("cluster", ["local", "auto"])
def test_every_feature_leaves_nothing_open(office, temporary, no_umask, cluster):
    def assert_closed():
        assert open_to_others(temporary) + open_to_others(Path(os.environ["HOME"])) == []

    del os.environ["TENURE_TOKEN"]
    history = [f"--history={temporary}/history"] * (cluster == "auto")
    (up := command("up", "--cpus=2", "--store-memory=32MiB", *history)).check_returncode()
    os.environ["TENURE_ADDRESS"] = up.stdout.strip()
    command("wait", command("submit", f"{office.root}/desk/night.py").stdout.strip()).check_returncode()
    places = {"DESK": office.root / "desk", "RUN": temporary / "run", "REPORT": Path.home() / "report"}
    driver = office.run(EVERY_FEATURE, CLUSTER=cluster, **{name: str(it) for name, it in places.items()})
    driver.wait_for_output("all have run")
    assert_closed()
    office.go_on()
    driver.succeed()
    command("down").check_returncode()
    assert_closed()
    assert any(temporary.glob("run/*/values/*")) and any(temporary.glob("**/report"))
