"""The guards on Dask's writes leave sound graphs alone, and let no write be lost."""

import pytest

from support.scenes.late_faults import REFUSED, answer


@pytest.mark.parametrize("is_written_first", [False, True], ids=["one graph", "control"])
def test_a_graph_finds_only_its_own_files_in_the_folder_that_it_writes(script, tmp_path, is_written_first):
    output = script(f"""
        import os
        import dask, dask.bag, tenure, tenure.dask
        tenure.init(num_cpus=1)
        dask.config.set(scheduler=tenure.dask.get)
        os.mkdir(folder := {str(tmp_path / "out")!r})
        lines = dask.bag.from_sequence("ab", npartitions=2)
        written = lines.to_textfiles(folder + "/*.txt", compute={is_written_first})
        print(*dask.delayed(lambda _: sorted(os.listdir(folder)))(written).compute())
        """).succeed()
    assert output.split() == ["0.txt", "1.txt"]


@pytest.mark.parametrize("decorator", ["functools.cached_property", "property"], ids=["cache", "control"])
def test_an_array_can_be_stored_through_a_writer_of_files(script, tmp_path, decorator):
    program = script(f"""
        import functools, pathlib
        import dask.array as da, numpy as np, tenure, tenure.dask
        tenure.init(num_cpus=1)

        class Writer:
            @{decorator}
            def folder(self):
                return pathlib.Path({str(tmp_path)!r})

            def __setitem__(self, index, chunk):
                np.save(self.folder / str(index[0].start), chunk)

        da.store(da.arange(8, chunks=4), Writer(), lock=False, scheduler=tenure.dask.get)
        print(sum(np.load(it).sum() for it in Writer().folder.glob("*.npy")))
        """)
    assert answer(program, "an array in memory") == "28"


@pytest.mark.parametrize("state", ["{'size': self.size}", "vars(self)"], ids=["left out", "control"])
def test_a_store_into_a_buffer_that_its_pickle_leaves_out_is_kept_or_refused(script, state):
    program = script(f"""
        import dask.array as da, numpy as np, tenure, tenure.dask
        tenure.init(num_cpus=1)

        class Buffer:
            def __init__(self, size):
                self.size, self.values = size, np.zeros(size, int)

            def __getstate__(self):
                return {state}

            def __setstate__(self, state):
                self.__init__(state["size"])

            def __setitem__(self, index, chunk):
                self.values[index] = chunk

        da.store(da.arange(8, chunks=4), buffer := Buffer(8), lock=False, scheduler=tenure.dask.get)
        print(buffer.values.sum())
        """)
    assert answer(program, "an array in memory") in ("28", REFUSED)


@pytest.mark.parametrize("line", ["", "del Buffer.values"], ids=["cached", "control"])
def test_a_store_into_a_cached_propertys_array_is_kept_or_refused(script, line):
    program = script(f"""
        import functools
        import dask.array as da, numpy as np, tenure, tenure.dask
        tenure.init(num_cpus=1)

        class Buffer:
            @functools.cached_property
            def values(self):
                return np.zeros(8, int)

            def __setitem__(self, index, chunk):
                self.values[index] = chunk

        (buffer := Buffer()).values
        {line}
        da.store(da.arange(8, chunks=4), buffer, lock=False, scheduler=tenure.dask.get)
        print(buffer.values.sum())
        """)
    assert answer(program, "an array in memory") in ("28", REFUSED)
