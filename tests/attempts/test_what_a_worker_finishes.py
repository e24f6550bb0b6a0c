"""Streams, commands, processes and threads that outlast their tasks are finished, or the job fails."""

import gzip
import time

import pytest

pytestmark = pytest.mark.by_version

HEAD = """
import functools, multiprocessing, os, subprocess, tempfile, threading, time, tenure
def own(ending): return f"{os.environ['OUT']}/{os.getpid()}{ending}"
"""
CRASH = "tenure.wait([tenure.remote(max_retries=0)(lambda: os._exit(1)).remote()])"


@pytest.fixture
def job(script, tmp_path):
    (out := tmp_path / "out").mkdir()

    def start(source, is_a_module=True, ending=""):
        (tmp_path / "sink.py").write_text(HEAD + source)
        top = "import os, time, tenure, sink\nfrom sink import write" if is_a_module else HEAD + source
        tasks = "task = tenure.remote(write)\nfor it in range(4): tenure.get(task.remote(it))"
        return script(f"{top}\ntenure.init(num_cpus=1)\n{tasks}\n{ending}\ntenure.shutdown()", OUT=str(out))

    def rows():
        texts = ((gzip.decompress if it.suffix == ".gz" else bytes)(it.read_bytes()) for it in out.iterdir())
        return sorted(int(word) for it in texts for word in it.split())

    start.rows = rows
    return start


STREAM = 'pyarrow.output_stream(own(".gz"))'
HOLDERS = {
    "cache": f"@functools.cache\ndef stream(): return {STREAM}",
    "appending": "@functools.cache\ndef stream(): return pyarrow.output_stream("
    "pyarrow.OSFile(own('.gz'), 'ab'), compression='gzip')",
    "dict": f"OPEN = {{}}\ndef stream():\n    if 0 not in OPEN: OPEN[0] = {STREAM}\n    return OPEN[0]",
    "local": f"""OPEN = []
tenure.local(__name__ + ".OPEN")
def stream():
    if not OPEN: OPEN.append({STREAM})
    return OPEN[0]""",
}


@pytest.mark.parametrize("is_a_module", [True, False])
@pytest.mark.parametrize("holder", HOLDERS)
def test_a_native_stream_is_closed_whatever_holds_it(job, holder, is_a_module):
    source = f"import pyarrow\n{HOLDERS[holder]}\ndef write(row): stream().write(b'%d ' % row)"
    job(source, is_a_module).succeed()
    assert job.rows() == [0, 1, 2, 3]


@pytest.mark.parametrize("mode", ["w", "a"])
def test_two_functions_that_share_a_cached_file_of_the_scripts_do_not_empty_it(job, mode):
    source = f"""
@functools.cache
def part(): return open(own(".csv"), {mode!r})
def write(row): print(row, file=part())
"""
    other = "tenure.get(tenure.remote(lambda: print(4, file=part())).remote())"
    program = job(source, is_a_module=False, ending=other)
    if program.exit_code():
        assert mode == "w" and "would empty" in program.stderr
    assert job.rows() == [*range(4 if program.exit_code() else 5)]


@pytest.mark.parametrize("way", ["fork", "spawn", "forkserver"])
def test_a_worker_waits_for_a_tasks_process_however_that_is_started(job, way):
    source = f"""
def write(row):
    command = f"sleep 0.3; echo {{row}} > {{own(row)}}"
    multiprocessing.get_context({way!r}).Process(target=os.system, args=[command]).start()
"""
    job(source).succeed()
    assert job.rows() == [0, 1, 2, 3]


def test_a_crash_is_a_loss_while_a_finished_tasks_process_runs(job):
    source = "def write(row): multiprocessing.Process(target=time.sleep, args=[30]).start()"
    program = job(source, ending=CRASH)
    assert program.exit_code() == 1 and "ExitHandlerError" in program.stderr


def test_a_task_does_not_wait_for_a_manager(job):
    job(
        "@functools.cache\ndef manager(): return multiprocessing.Manager()\ndef write(row): manager()"
    ).succeed()


PIPE = """
tenure.local("sink.PIPES")
PIPES = []
def write(row):
    if not PIPES:
        PIPES.append(subprocess.Popen({}, shell=True, stdin=subprocess.PIPE, stdout={}, text=True))
    print(row, file=PIPES[0].stdin)
"""


def test_a_command_that_outlasts_the_end_of_its_input_fails_the_job(job):
    program = job(PIPE.format("'sleep 600'", None))
    assert program.exit_code() == 1 and "sleep 600" in program.stderr


@pytest.mark.parametrize(("output", "status"), [("open(own('.gz'), 'wb')", 1), ("subprocess.PIPE", 0)])
def test_a_crash_is_a_loss_if_it_ends_a_pipe_to_a_command_that_is_no_server(job, output, status):
    program = job(PIPE.format("'gzip'", output), ending=CRASH)
    assert (program.exit_code(), "ExitHandlerError" in program.stderr) == (status, bool(status))


def test_a_librarys_server_that_has_a_pipe_for_its_input_does_not_fail_the_job(job, tmp_path, monkeypatch):
    (packages := tmp_path / "site-packages").mkdir()
    start = "subprocess.Popen(['sleep', '600'], stdin=subprocess.PIPE)"
    (packages / "browser.py").write_text(f"import subprocess\ndef start(): {start}")
    monkeypatch.setenv("PYTHONPATH", str(packages))
    job("import browser\ndef write(row): browser.start()").succeed()


@pytest.mark.parametrize("loop", ["not STOP.wait(0.1): pass", "not STOP.is_set(): time.sleep(0.1)"])
def test_an_imports_thread_that_only_the_driver_stops_does_not_fail_the_job(job, loop):
    source = f"""
tenure.local("sink.STOP")
STOP = threading.Event()
def poll():
    while {loop}
threading.Thread(target=poll).start()
def write(row): pass
"""
    program = job(source, ending="sink.STOP.set()")
    program.succeed()
    assert ("has not ended" in program.stderr) == ("sleep" in loop)


def test_a_descriptor_of_an_earlier_task_is_flushed_once_it_has_a_file_object(job):
    source = """
tenure.local("sink.KEPT")
KEPT = []
def write(row):
    if row == 0:
        KEPT.append(tempfile.mkstemp(dir=os.environ["OUT"])[0])
        return os.write(KEPT[0], b"0 ")
    if row == 1:
        KEPT.append(os.fdopen(KEPT[0], "w"))
    print(row, file=KEPT[1])
"""
    job(source, ending=CRASH).succeed()
    assert job.rows() == [0, 1, 2, 3]


@pytest.mark.timeout(180)
def test_an_exit_that_is_cut_short_fails_the_job(job, tmp_path, monkeypatch):
    (packages := tmp_path / "site-packages").mkdir()
    (packages / "producer.py").write_text("import atexit, time\natexit.register(time.sleep, 600)")
    monkeypatch.setenv("PYTHONPATH", str(packages))
    began = time.monotonic()
    program = job("def write(row): __import__('prod' + 'ucer')")
    assert program.exit_code(150) == 1 and "was cut short" in program.stderr
    assert time.monotonic() - began > 60


@pytest.mark.parametrize("loop", ["threading.main_thread().is_alive() or ROWS", "not STOP"])
def test_an_imports_thread_with_a_long_backlog_saves_its_rows_or_fails_the_job(job, loop):
    source = f"""
ROWS, STOP = [], []
tenure.local("sink.ROWS"), tenure.local("sink.STOP")
def save():
    while {loop}:
        time.sleep(6 if ROWS else 0.1)
        with open(own(".csv"), "a") as file:
            file.writelines([f"{{ROWS.pop()}} "] if ROWS else [])
threading.Thread(target=save).start()
def write(row): ROWS.extend([row, row])
"""
    program = job(source, ending="sink.STOP.append(1)")
    assert program.exit_code() != 0 or len(job.rows()) == 8


def test_an_imports_heartbeat_that_only_the_driver_stops_does_not_fail_the_job(job):
    source = """
STOP, RECENT = [], []
tenure.local("sink.STOP"), tenure.local("sink.RECENT")
def beat():
    while not STOP:
        time.sleep(0.2)
        RECENT[:] = [*RECENT[-2:], time.time()]
        with open(own(".beat"), "w") as file:
            print(*RECENT, file=file)
threading.Thread(target=beat).start()
def write(row): pass
"""
    assert job(source, ending="sink.STOP.append(1)").exit_code() == 0


OPEN_CASES = {"test_an_imports_thread_with_a_long_backlog_saves_its_rows_or_fails_the_job[not STOP]": "old-2"}
