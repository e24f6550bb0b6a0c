"""Dask's files reach the driver's folder, or the write raises."""

import pytest

from support.marks import REPRODUCTION
from support.privileges import with_mount
from support.scenes.late_faults import REFUSED

pytestmark = REPRODUCTION


# Dask writes its files on the own disks of nodes that lack the driver's folder.


@pytest.mark.parametrize("is_shared", [False, pytest.param(True, id="control")])
def test_to_parquet_fills_the_drivers_folder_or_raises(site, is_shared):
    (own := site.root / "node/own").mkdir(mode=0o700)
    hidden = [] if is_shared else with_mount("--bind", site.root / "node/home", site.root / "home")
    site.cluster.add_nodes(2, prefix=["env", "-C", str(own), *hidden])
    site.cluster.wait_for_nodes()
    driver = site.start(f"""
        import glob, dask, dask.dataframe as dd, pandas as pd, tenure.dask
        tenure.init()
        dask.config.set(scheduler=tenure.dask.get)
        assert dask.delayed(os.getcwd)().compute().startswith({str(site.root)!r})
        frame = dd.from_pandas(pd.DataFrame({{"desk": ["fx", "rates"] * 4, "loss": range(8)}}), npartitions=2)
        if outcome(lambda: frame.to_parquet("rep", partition_on=["desk"])) == "error":
            report("refused")
        else:
            report(sum(len(pd.read_parquet(it)) for it in glob.glob("rep/**/*.parquet", recursive=True)))
        """)
    rows = driver.read()
    assert rows in ((8,) if is_shared else (8, REFUSED))
