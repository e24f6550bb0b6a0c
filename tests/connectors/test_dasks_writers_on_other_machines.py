"""A write of Dask's fills the caller's folder, or raises, if the nodes do not share that folder."""

import pytest

pytestmark = pytest.mark.privileged


WRITES = {
    "parquet": "frame.to_parquet(folder)",
    "arrow": "frame.to_parquet(folder, filesystem=pyarrow.fs.LocalFileSystem())",
    "orc": "frame.to_orc(folder)",
    "npy": "dask.array.to_npy_stack(folder, dask.array.arange(4, chunks=2))",
    "store": "dask.array.arange(4, chunks=2).store(Files(open), lock=False)",
    "native store": "dask.array.arange(4, chunks=2).store(Files(pyarrow.OSFile), lock=False)",
}


@pytest.mark.parametrize("writer", WRITES)
def test_each_writer_of_dask_fills_the_callers_folder_or_raises(site, writer):
    (site.root / "node/home/results").mkdir()
    site.add_nodes()
    driver = site.start(f"""
        import dask.array, dask.dataframe, pyarrow.fs, tenure.dask
        dask.config.set(scheduler=tenure.dask.get)
        os.mkdir(folder := "{site.root}/home/results")

        class Files:
            def __init__(self, open):
                self.open = open

            def __setitem__(self, place, cells):
                with self.open(os.path.join(folder, str(place[0].start)), "wb") as file:
                    file.write(cells)

        frame = dask.dataframe.from_dict(dict(loss=[1, 2, 3, 4]), 2)
        try:
            {WRITES[writer]}
            report(sum(it != "info" for it in os.listdir(folder)))
        except (OSError, RuntimeError, ValueError):
            report("refused")
        """)
    assert driver.read() in (2, "refused")
