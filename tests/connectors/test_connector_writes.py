"""What joblib's calls and Dask's tasks write is neither shared by accident, dropped nor written twice."""

import dask
import dask.array as da
import dask.dataframe as dd
import joblib
import numpy as np
import pytest

import tenure.dask
from support.marks import REPRODUCTION

pytestmark = REPRODUCTION

WRITERS = {
    "one file of CSV": lambda frame, path: frame.to_csv(path, single_file=True),
    "appended files of CSV": lambda frame, path: frame.to_csv([path, f"{path}-1"], mode="a"),
    "one table of HDF": lambda frame, path: frame.to_hdf(path, "/losses", lock=False),
    "appended files of HDF": lambda frame, path: frame.to_hdf(
        f"{path}-*", "/losses", append=True, lock=False
    ),
    "SQL": lambda frame, path: frame.to_sql("losses", f"sqlite:///{path}"),
}


@pytest.mark.parametrize("writer", WRITERS)
def test_dask_refuses_a_writer_that_appends_before_it_writes(local, tmp_path, writer):
    (path := tmp_path / "losses").write_text("yesterday's")
    with dask.config.set(scheduler=tenure.dask.get), pytest.raises(ValueError, match="there twice"):
        WRITERS[writer](dd.from_dict({"loss": [1, 2]}, npartitions=2), str(path))
    assert path.read_text() == "yesterday's"


def test_dask_writes_a_file_for_each_partition(local, tmp_path):
    with dask.config.set(scheduler=tenure.dask.get):
        dd.from_dict({"loss": [1, 2]}, npartitions=2).to_csv(tmp_path / "*.csv", index=False)
    assert [(tmp_path / f"{it}.csv").read_text() for it in (0, 1)] == ["loss\n1\n", "loss\n2\n"]


def test_dask_raises_rather_than_store_into_a_copy_of_an_array(local):
    with pytest.raises(ValueError, match="only a copy"):
        da.store(da.ones(4, chunks=2), np.zeros(4), lock=False, scheduler=tenure.dask.get)


def test_a_view_of_a_mapped_file_stays_read_only_from_task_to_task(local, tmp_path):
    np.save(path := tmp_path / "losses.npy", np.zeros(4))
    whole = dask.delayed(np.load)(path, mmap_mode="r+")
    half = dask.delayed(lambda it: {"half": it[:2], "copy": it.copy()})(whole)
    with dask.config.set(scheduler=tenure.dask.get):
        dask.delayed(lambda it: it["copy"].fill(1))(half).compute()
        with pytest.raises(ValueError, match="read-only"):
            dask.delayed(lambda it: it["half"].fill(1))(half).compute()


def test_a_mapped_file_that_joblibs_call_returns_is_read_only(local, tmp_path):
    np.save(path := tmp_path / "losses.npy", np.zeros(4))
    [losses] = joblib.Parallel(2, "tenure")([joblib.delayed(np.load)(path, mmap_mode="r+")])
    with pytest.raises(ValueError, match="read-only"):
        losses[0] = 1


@pytest.mark.parametrize("initializer", [None, int])
def test_each_call_of_a_batch_returns_its_own_copy_of_a_large_array(local, initializer):
    def shocked(market, shock):
        market["curve"] += shock
        return market["curve"]

    market = {"curve": np.zeros(200_000)}
    with joblib.parallel_config("tenure", initializer=initializer):
        curves = joblib.Parallel(2, batch_size=4)(joblib.delayed(shocked)(market, it) for it in range(16))
    assert [it[0] for it in curves] == list(range(16))


def test_a_task_of_dask_that_has_left_a_thread_is_rebuilt_on_another_node(site):
    """Its receipt names its node, which must not make it count as nondeterministic."""
    (node,) = site.add_nodes()
    driver = site.start("""
        import dask, numpy as np, tenure.dask, threading
        def draw():
            threading.Timer(0.1, int).start()
            return np.ones(1 << 18)
        def add_up(draws):
            if not os.path.exists(sys.argv[1] + "/reports"):  # Its second run may begin before `go_on`.
                report("adding")
                pause()
            return float(draws.sum())
        report(outcome(lambda: dask.delayed(add_up)(dask.delayed(draw)()).compute(scheduler=tenure.dask.get)))
        """)
    assert driver.read() == "adding"
    node.kill()
    site.add_nodes()
    driver.go_on()
    assert driver.read() == 1 << 18
