"""What finished tasks have written to a module's open log is there after the job."""

import pytest

HANDLER = """
import logging.handlers
class Own(logging.handlers.MemoryHandler): pass
logging.getLogger("audit").addHandler({}(100, target=logging.FileHandler(PATH)))
def note(row): logging.getLogger("audit").warning(row)
"""
PRINT = "\ndef note(row): print(row, file=LOG)\n__tenure_local__ = ['LOG']"
LOGS = {
    "plain": f"LOG = open(PATH, 'a'){PRINT}",
    "frozen": f"import gc\nLOG = open(PATH, 'a')\ngc.freeze(){PRINT}",
    "fsspec": f"import fsspec\nLOG = fsspec.open(PATH, 'a').open(){PRINT}",
    "handler": HANDLER.format("logging.handlers.MemoryHandler"),
    "subclass": HANDLER.format("Own"),
}


@pytest.mark.parametrize("log", LOGS)
def test_a_tasks_rows_are_flushed_however_its_log_was_opened(script, tmp_path, log):
    (tmp_path / "audit_log.py").write_text(f"PATH = {str(tmp_path / 'rows')!r}\n{LOGS[log]}\n")
    script("""
        import tenure, audit_log

        tenure.init(num_cpus=1)
        for row in "abc":
            tenure.get(tenure.remote(audit_log.note).remote(row))
    """).succeed()
    assert (tmp_path / "rows").read_text().split() == ["a", "b", "c"]


@pytest.mark.parametrize("flush", [False, True])
def test_the_header_that_an_import_writes_comes_before_the_tasks_rows(script, tmp_path, flush):
    start = f"LOG = open({str(tmp_path / 'rows')!r}, 'a')\nif not LOG.tell(): print('id', file=LOG, {flush=})"
    (tmp_path / "audit_log.py").write_text(f"{start}{PRINT}\n")
    script("""
        import tenure, audit_log

        tenure.init(num_cpus=1)
        for row in "abc":
            tenure.get(tenure.remote(audit_log.note).remote(row))
        audit_log.LOG.close()
    """).succeed()
    assert (tmp_path / "rows").read_text().split() == ["id", "a", "b", "c"]


def test_a_workers_own_file_has_the_header_of_its_import(script, tmp_path):
    start = f"import tempfile\nLOG = open(tempfile.mkstemp('.part', dir={str(tmp_path)!r})[1], 'a')"
    (tmp_path / "audit_log.py").write_text(f"{start}\nprint('id', file=LOG){PRINT}\n")
    script("""
        import tenure, audit_log

        tenure.local("audit_log.LOG")
        tenure.init(num_cpus=1)
        tenure.get(tenure.remote(audit_log.note).remote("a"))
    """).succeed()
    assert ["id", "a"] in [it.read_text().split() for it in tmp_path.glob("*.part")]
