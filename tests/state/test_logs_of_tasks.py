"""A job's logs and reports are whole when it ends."""

import os
import textwrap

import pytest

import tenure
from support.processes import command

# Logs and files

AUDITS = {
    "open_file": "write = open(PATH, 'a').write",
    "buffering_handler": """
        log = logging.getLogger("audit")
        log.addHandler(logging.handlers.MemoryHandler(100, target=logging.FileHandler(PATH)))
        write = log.warning
        """,
    "control": "write = open(PATH, 'a', buffering=1).write",
}


@pytest.mark.parametrize("case", AUDITS)
def test_what_finished_tasks_wrote_to_a_modules_log_is_there_after_the_job(script, tmp_path, case):
    log = tmp_path / "audit.log"
    (tmp_path / "audit_trail.py").write_text(
        f"import logging.handlers\nPATH = {str(log)!r}\n{textwrap.dedent(AUDITS[case])}\n"
        "def price(trade):\n    write(f'priced {trade}\\n')\n"
    )
    script("""
        import time, tenure, audit_trail
        tenure.init(num_cpus=2)
        tenure.get([tenure.remote(audit_trail.price).remote(it) for it in range(20)])
        tenure.shutdown()
        time.sleep(2)
        """).succeed()
    assert log.read_text().count("priced") == 20


@pytest.mark.parametrize("is_local", [True, False])
def test_a_task_that_leaves_a_modules_compressed_log_open_raises(cluster, script, tmp_path, is_local):
    log = tmp_path / "audit.gz"
    (tmp_path / "audit_trail.py").write_text(
        f"import functools, gzip\n__tenure_local__ = ['log']\n"
        f"log = functools.cache(lambda: gzip.open({str(log)!r}, 'at'))\n"
        "def price(trade):\n    print('priced', trade, file=log())\n"
    )
    if not is_local:
        cluster.add_nodes(1)
        cluster.wait_for_nodes()
    source = """
        import tenure, audit_trail
        tenure.init()
        tenure.get([tenure.remote(audit_trail.price).remote(it) for it in range(20)])
        """
    program = script(source, **({} if is_local else {"TENURE_ADDRESS": cluster.address}))
    assert program.exit_code() == 1 and f"left {log} open" in program.stderr


def test_what_an_actor_has_written_is_there_when_its_call_returns(local, tmp_path):
    @tenure.remote
    class Audit:
        def __init__(self):
            self.file = open(tmp_path / "audit.log", "a")  # noqa: SIM115

        def note(self):
            self.file.write("priced")

    audit = Audit.remote()
    tenure.get(audit.note.remote())
    assert (tmp_path / "audit.log").read_text() == "priced"


@pytest.mark.parametrize("is_declared", [False, True])
def test_a_workers_set_up_clears_a_folder_only_if_that_is_declared(script, tmp_path, is_declared):
    (folder := tmp_path / "out").mkdir()
    program = script(f"""
        import pathlib, tenure
        def clear(folder):
            for file in folder.iterdir():
                file.unlink()
        if {is_declared}:
            tenure.local("__main__.__setup__")
        tenure.init(num_cpus=1)
        tenure.setup(clear, folder := pathlib.Path({str(folder)!r}))
        (folder / "book").write_text("rows")
        tenure.get(tenure.remote(int).remote())
        """)
    assert (program.exit_code() == 0, (folder / "book").exists()) == (is_declared, not is_declared)
    assert is_declared or 'tenure.local("__main__.__setup__")' in program.stderr


@pytest.mark.parametrize("mode", ["w", "a"], ids=["fresh_log", "control"])
def test_a_workers_set_up_does_not_empty_the_drivers_log(script, tmp_path, mode):
    log = tmp_path / "job.log"
    program = script(f"""
        import logging, tenure
        def start_logging():
            logging.basicConfig(filename={str(log)!r}, filemode={mode!r}, level=logging.INFO)
        tenure.init(num_cpus=1)
        tenure.setup(start_logging)
        logging.info("the book is loaded")
        tenure.get(tenure.remote(lambda: logging.info("priced")).remote())
        """)
    assert program.exit_code() == 0 or "StateError" in program.stderr
    assert "the book is loaded" in log.read_text()


@pytest.mark.parametrize(
    "line", ["log.addHandler(logging.NullHandler())", ""], ids=["null_handler", "control"]
)
def test_what_a_package_logs_in_a_task_reaches_the_driver(script, tmp_path, line):
    (tmp_path / "house.py").write_text(
        f"import logging\nlog = logging.getLogger(__name__)\n{line}\n"
        "def price(where):\n    log.error('a stale curve in the %s', where)\n"
    )
    program = script("""
        import logging, tenure, house
        logging.basicConfig(level=logging.INFO)
        tenure.init(num_cpus=1)
        house.price("driver")
        tenure.get(tenure.remote(house.price).remote("task"))
        """)
    program.succeed()
    assert "a stale curve in the driver" in program.output
    assert "a stale curve in the task" in program.output


@pytest.mark.parametrize("path", ["reports", "{shared}"], ids=["link", "control"])
def test_a_submitted_scripts_report_reaches_the_shared_folder_that_it_links_to(
    cluster, night, tmp_path, path
):
    (shared := tmp_path / "shared").mkdir()
    (shared / "var.txt").write_text("last night")
    (night.folder / "reports").symlink_to(shared)
    folder = path.format(shared=shared)
    night.write(f"import pathlib; pathlib.Path({folder!r}, 'var.txt').write_text('tonight')", "report.py")
    os.environ["TENURE_ADDRESS"] = cluster.address
    cluster.add_nodes(1)
    cluster.wait_for_nodes()
    submitted = command("submit", f"--run={night.address}", str(night.folder / "report.py"))
    if submitted.returncode != 0:
        assert "reports" in submitted.stderr  # A refusal that names the link would do.
        return
    assert command("wait", submitted.stdout.strip(), f"--run={night.address}").returncode == 0
    assert (shared / "var.txt").read_text() == "tonight"


# A task's changes to loggers

CHANGES = {
    "a level": "log.setLevel(log.level + 1)",
    "a filter": "log.addFilter(lambda record: True)",
    "a handler that is removed": "number % 2 and log.removeHandler(log.handlers[0])",
    "a list of handlers": "if number % 2: log.handlers = []",
    "propagation": "if number % 2: log.propagate = False",
    "the root's configuration": "logging.basicConfig(level=10 + number)",
}
REPORT = "log.getEffectiveLevel(), log.isEnabledFor(12), len(log.filters), len(log.handlers), log.propagate"


@pytest.mark.by_version
@pytest.mark.parametrize("count_workers", ["module"], indirect=True)
@pytest.mark.parametrize("case", CHANGES)
def test_a_tasks_change_to_a_logger_ends_with_it(count_workers, case):
    source = f"""
        import logging
        (log := logging.getLogger("risk")).addHandler(logging.NullHandler())
        def work(number):
            {CHANGES[case]}
            return {REPORT}
        """
    assert count_workers(source) == 1


BESIDE = {
    "a memo": "if number not in TABLE:\n  TABLE[number] = -number\n found = TABLE[number]",
    "a local flag": "if not DONE:\n  DONE.append(1)",
}


@pytest.mark.by_version
@pytest.mark.parametrize("count_workers", ["module"], indirect=True)
@pytest.mark.parametrize("case", BESIDE)
@pytest.mark.parametrize(
    "when", ["always", pytest.param("sometimes", marks=pytest.mark.xfail(strict=True, reason="known-25"))]
)
def test_a_handler_ends_with_its_task_beside_a_test_of_what_lasts(count_workers, case, when):
    add = "logging.root.addHandler(logging.NullHandler())"
    count_workers(
        "import logging\nTABLE, DONE, __tenure_local__ = {}, [], ['DONE']\ndef work(number):\n"
        f" {add if when == 'always' else f'number % 2 or {add}'}\n {BESIDE[case]}\n"
        " return len(logging.root.handlers)"
    )


ADD = "logging.getLogger('risk').addHandler(logging.FileHandler(f'{FOLDER}/{os.getpid()}.log', MODE))"
ONCE = {
    "a cached function": f"@functools.cache\ndef configure(): {ADD}",
    "a flag": f"READY = False\ndef configure():\n global READY\n if not READY:\n  {ADD}\n  READY = True",
    "a local flag": f"DONE, __tenure_local__ = [], ['DONE']\ndef configure():\n if not DONE: DONE.append({ADD})",
    "a look at the handlers": f"def configure():\n if not logging.getLogger('risk').handlers: {ADD}",
    "a late import": "def configure(): import late",
}


@pytest.mark.parametrize("mode", "aw")
@pytest.mark.parametrize("case", ONCE)
def test_a_handler_that_is_added_once_gets_each_line_once(script, tmp_path, case, mode):
    start = f"import functools, logging, os\nFOLDER, MODE = {str(tmp_path)!r}, {mode!r}\n"
    (tmp_path / "late.py").write_text(start + ADD)
    (tmp_path / "desk.py").write_text(
        f"{start}{ONCE[case]}\ndef work(it):\n configure()\n logging.getLogger('risk').warning(it)"
    )
    script("""
        import tenure, desk
        tenure.init(num_cpus=1)
        task = tenure.remote(desk.work)
        tenure.get([task.remote(it) for it in range(6)]), tenure.get(task.map(range(6, 9)))
        """).succeed()
    lines = [line for it in tmp_path.glob("[0-9]*.log") for line in it.read_text().split()]
    assert sorted(lines) == list("012345678")
