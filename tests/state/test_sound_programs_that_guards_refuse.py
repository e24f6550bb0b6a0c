"""A set-up may remove its own scratch file, and a driver may use a module's models before its tasks do."""

import pytest

WRITERS = {
    "python": 'open(path, "w").close()',
    "arrow": "import pyarrow; pyarrow.OSFile(path, 'w').close()",
    "command": 'subprocess.run(["touch", path], check=True)',
}


@pytest.mark.parametrize("writer", WRITERS)
def test_a_set_up_may_remove_the_scratch_file_that_it_has_made(script, tmp_path, writer):
    source = f"""
        import os, subprocess, tenure

        def fetch_quotes():
            path = f"{tmp_path}/quotes-{{os.getpid()}}"
            {WRITERS[writer]}
            os.remove(path)

        tenure.init(num_cpus=1)
        tenure.setup(fetch_quotes)
        try:
            print(tenure.get(tenure.remote(abs).remote(-1)))
        except tenure.exceptions.StateError:
            print("refused")
    """
    assert script(source).succeed().strip() == "1"


@pytest.mark.parametrize("path", ['"rows"', "max(os.listdir(FOLDER))"])
def test_a_set_up_may_not_remove_a_file_that_another_process_has_just_made(script, tmp_path, path):
    source = f"""
        import os, pytest, subprocess, tenure, uuid

        def tidy():
            subprocess.run(["touch", "rows", f"rows-{{uuid.uuid4()}}"], cwd=FOLDER, check=True)
            os.remove(os.path.join(FOLDER, {path}))

        os.mkdir(FOLDER := "{tmp_path}/results")
        tenure.init(num_cpus=1)
        tenure.setup(tidy)
        with pytest.raises(tenure.exceptions.StateError, match="would remove"):
            tenure.get(tenure.remote(abs).remote(-1))
    """
    script(source).succeed()


MODEL = """
from sqlalchemy import JSON, Column, Integer, orm
from sqlalchemy.ext.mutable import MutableDict

class Base(orm.DeclarativeBase): pass

class Trade(Base):
    __tablename__ = "trades"
    id = Column(Integer, primary_key=True)
    terms = Column({})
"""
COLUMNS = {"plain": "JSON", "mutable": "MutableDict.as_mutable(JSON)"}


@pytest.mark.parametrize("column", COLUMNS)
def test_a_driver_may_use_a_model_with_a_mutable_column(script, tmp_path, column):
    (tmp_path / "book.py").write_text(MODEL.format(COLUMNS[column]))
    source = """
        import tenure, book

        book.Trade(id=0)
        tenure.init(num_cpus=1)
        try:
            print(tenure.get(tenure.remote(lambda: book.Trade(id=1).id).remote()))
        except tenure.exceptions.StateError:
            print("refused")
    """
    assert script(source).succeed().strip() == "1"


@pytest.mark.parametrize("threads", [0, 1])
def test_a_task_with_an_idle_pool_may_import_a_module_that_read_an_earlier_setting(script, tmp_path, threads):
    (tmp_path / "config.py").write_text("RATE = 1\ndef rate(): return RATE\n")
    (tmp_path / "model.py").write_text("import config\nRATE = config.rate()\n")
    source = f"""
        import concurrent.futures, tenure, config

        config.RATE = 2
        import model
        config.RATE = 3

        @tenure.remote
        def rates():
            with concurrent.futures.ThreadPoolExecutor(1) as pool:
                list(pool.map(abs, range({threads})))
                import model
            return model.RATE, config.RATE

        tenure.init(num_cpus=1)
        try:
            print(tenure.get(rates.remote()))
        except tenure.exceptions.StateError:
            print("refused")
    """
    assert script(source).succeed().strip() == "(2, 3)"
