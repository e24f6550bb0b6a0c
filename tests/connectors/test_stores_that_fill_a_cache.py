"""Dask may store into an array on a disk, even if a write fills one of that array's caches, as in Zarr."""

import pytest


@pytest.mark.parametrize("decorator", ["functools.cached_property", "property"])
def test_an_array_on_a_disk_may_have_a_part_that_caches(script, tmp_path, decorator):
    source = f"""
        import functools, dask.array, numpy, tenure.dask

        class Grid:
            @{decorator}
            def chunk_size(self):
                return 4

        class OnDisk:
            def __init__(self):
                self.grid = Grid()

            def __setitem__(self, place, cells):
                numpy.save(f"{tmp_path}/{{place[0].start // self.grid.chunk_size}}", cells)

        tenure.init(num_cpus=1)
        try:
            dask.array.arange(8, chunks=4).store(OnDisk(), lock=False, scheduler=tenure.dask.get)
            print(sum(numpy.load(f"{tmp_path}/{{it}}.npy").sum() for it in range(2)))
        except ValueError:
            print("refused")
    """
    assert script(source).succeed().strip() == "28"
