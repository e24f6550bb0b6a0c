"""A joblib or Dask that is too old gets a clear error, and only from the connector that needs it."""

import tomllib
from pathlib import Path

from tenure._connectors.oldest_versions import OLDEST


def test_an_old_joblib_raises_when_the_backend_is_chosen(script):
    program = script("""
        import joblib, pytest, tenure
        joblib.__version__ = "1.4.2"
        tenure.init(num_cpus=1)
        assert joblib.Parallel(2, backend="threading")([joblib.delayed(abs)(-1)]) == [1]
        for choose in (lambda: joblib.parallel_config("tenure"), lambda: joblib.Parallel(backend="tenure")):
            with pytest.raises(ImportError, match="needs joblib 1.5.0 or later, and this is joblib 1.4.2"):
                choose()
        """)
    program.succeed()


def test_an_old_dask_raises_as_the_scheduler_is_imported(script):
    program = script("""
        import dask, pytest
        dask.__version__ = "2025.3.1"
        with pytest.raises(ImportError, match="pip install --upgrade 'dask>=2025.4.0'"):
            import tenure.dask
        dask.__version__ = "2025.10.0+3.g1234"
        import tenure.dask
        """)
    program.succeed()


def test_the_package_declares_the_same_versions():
    project = tomllib.loads((Path(__file__).parents[2] / "pyproject.toml").read_text())["project"]
    assert {it: project["optional-dependencies"][it] for it in OLDEST} == {
        name: [f"{name}>={version}"] for name, version in OLDEST.items()
    }
