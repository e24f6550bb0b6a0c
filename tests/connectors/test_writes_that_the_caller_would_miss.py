"""A write into a worker's copy of shared memory, of the job's folder or of `memory://` raises."""

import pytest

ARRAYS = {
    "a pointer": "np.ctypeslib.as_array(ctypes.cast(ADDRESS, ctypes.POINTER(ctypes.c_double)), (4,))",
    "an address": "np.ctypeslib.as_array((ctypes.c_double * 4).from_address(ADDRESS))",
    "an interface": "np.asarray(types.SimpleNamespace(__array_interface__=np.frombuffer(MEMORY).__array_interface__))",
}


@pytest.mark.parametrize("flag", ["MAP_SHARED", "MAP_PRIVATE"])
@pytest.mark.parametrize("array", ARRAYS)
def test_an_array_over_foreign_memory_is_read_only_just_if_that_is_shared(script, array, flag):
    program = script(f"""
        import ctypes, mmap, types, numpy as np, tenure
        MEMORY = mmap.mmap(-1, 32, mmap.{flag})
        ADDRESS = ctypes.addressof(ctypes.c_char.from_buffer(MEMORY))
        OUT = {ARRAYS[array]}
        tenure.init(num_cpus=1)
        with tenure.Executor(2) as pool:
            print(pool.submit(lambda it: (OUT.flags.writeable, it.flags.writeable), OUT).result())
        """)
    assert program.succeed().strip() == str((flag == "MAP_PRIVATE",) * 2)


TARGETS = """
    import os, dask, dask.array as da, dask.dataframe as dd, fsspec, pandas as pd, tenure, tenure.dask

    class Cells:
        def __init__(self, address): self.address = address
        def __setitem__(self, at, chunk):
            with fsspec.open(f"{{self.address}}/{{at[0].start}}", "wb") as file:
                file.write(chunk.tobytes())

    class Files(Cells):
        def __setitem__(self, at, chunk): chunk.tofile(f"{{self.address}}/{{at[0].start}}")

    os.makedirs(os.path.join(os.path.dirname(__file__), "job/out"))
    os.chdir(os.path.join(os.path.dirname(__file__), "job"))
    open("out/earlier", "w").close()
    tenure.init(num_cpus=1, runtime_env=dict(working_dir="."))
    dask.config.set(scheduler=tenure.dask.get)
    try:
        {write}
    except (OSError, ValueError) as error:
        print(error)
"""


@pytest.mark.parametrize(
    "write",
    [
        'da.ones(4, chunks=2).store(Files("out"), lock=False)',
        'da.ones(4, chunks=2).store(Cells("memory://out"), lock=False)',
        'dd.from_pandas(pd.DataFrame(dict(v=[1, 2])), 2).to_csv("memory://out/*.csv")',
    ],
    ids=["store into the job's folder", "store into memory", "to_csv into memory"],
)
def test_a_graph_that_writes_where_the_caller_cannot_see_raises(script, write):
    assert "the caller would never see that" in script(TARGETS.format(write=write)).succeed()
