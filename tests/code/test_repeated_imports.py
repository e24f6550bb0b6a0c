"""Right programs that the attempts at imports which move, write files or are run again have broken."""

import importlib.util
from pathlib import Path

import pytest

from support.marks import REPRODUCTION
from support.remedies import local, send
from support.scenes.importing import IN_EACH_PROCESS

pytestmark = REPRODUCTION

START = "import os, subprocess, tempfile\nRATE = 3\n"
MENTIONS_A_COMMAND = "RATE or subprocess.run('true')\n"


def start(site, source: str, program: str):
    site.write("home/job/cli.py", START + source)
    site.add_nodes()
    return site.start(program)


# Files

LEAVES_IT_OPEN = {
    "bytes": "FILE = open(OUT, 'wb+'); encode = str.encode",
    "text beside a command": MENTIONS_A_COMMAND + "FILE = open(OUT, 'w+'); encode = str",
    "control": "FILE = open(OUT, 'w+'); encode = str",
}


@pytest.mark.parametrize("how", LEAVES_IT_OPEN)
def test_a_task_reads_the_table_that_its_import_has_left_open(site, tmp_path, how):
    source = f"""OUT = '{tmp_path}/out'\n{LEAVES_IT_OPEN[how]}; FILE.write(encode('0123'))
def rest(start): FILE.seek(start); return os.fsdecode(FILE.read())"""
    driver = start(site, source, "import cli; report(run(cli.rest, 2))")
    assert driver.read() == "23", driver.output()


@pytest.mark.parametrize("how", LEAVES_IT_OPEN)
def test_a_task_does_not_overwrite_the_heading_that_the_driver_has_not_flushed(site, tmp_path, how):
    source = f"""OUT = '{tmp_path}/out'\n{LEAVES_IT_OPEN[how]}; FILE.write(encode('head '))
def add(): FILE.write(encode('row ')), FILE.flush()"""
    driver = start(site, source, "import cli; run(cli.add), cli.FILE.close(), report(open(cli.OUT).read())")
    assert driver.read() == "head " and "StateError: The caller has imported cli" in driver.output()


ADDS_IN_NATIVE_CODE = {
    "after wb+": "open(OUT, 'wb+').close(); add()",
    "beside a command": MENTIONS_A_COMMAND + "open(OUT, 'w').close(); add()",
    "if it is empty": "open(OUT, 'w').close(); os.path.getsize(OUT) or add()",
    "control": "open(OUT, 'w').write('head ')",
}


@pytest.mark.parametrize("how", ADDS_IN_NATIVE_CODE)
def test_a_file_that_an_import_empties_has_the_heading_that_it_adds_once(site, tmp_path, how):
    source = f"""import pyarrow.fs; OUT = '{tmp_path}/out'
def add():
    with pyarrow.fs.LocalFileSystem().open_append_stream(OUT) as file: file.write(b'head ')
{ADDS_IN_NATIVE_CODE[how]}"""
    driver = start(site, source, "import cli; report([run(lambda: cli.RATE), open(cli.OUT).read()])")
    assert driver.read() == [3, "head "], driver.output()


# Directories


@pytest.mark.parametrize("first", ["import early", "import paths, early"], ids=["moves", "control"])
def test_a_module_that_is_the_first_to_import_tenure_reads_after_an_inner_move(site, tmp_path, first):
    for name in ("old", "new"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "rate").write_text(name)
    site.write("home/job/paths.py", f"import os; os.chdir('{tmp_path}/new')")
    site.write(
        "home/job/early.py", "import tenure, paths; RATE = open('rate').read()\ndef rate(): return RATE"
    )
    lines = f"import os; rest = open('driver0.py').read(); os.chdir('{tmp_path}/old')\n{first}\nexec(rest)"
    script = site.write("home/job/first.py", lines)
    site.add_nodes()
    driver = site.start(f"""
        "early" in sys.modules or os.execv(sys.executable, [sys.executable, "{script}", *sys.argv[1:]])
        import early; report([early.rate(), run(early.rate)])
        """)
    assert driver.read() == ["new", "new"], driver.output()


@pytest.mark.parametrize("name", ["'input'", "WORK + '/input'"], ids=["relative", "control"])
def test_a_module_that_moves_to_a_new_folder_gives_each_process_its_own(site, tmp_path, name):
    source = f"""WORK = tempfile.mkdtemp(dir='{tmp_path}'); os.chdir(WORK)
def write(text): open({name}, 'w').write(text)
def work(text): write(text); return open(WORK + '/input').read()
write('default')"""
    driver = start(site, source, "import cli; report([cli.work('1'), run(cli.work, '2')])")
    assert driver.read() == ["1", "2"], driver.output()


def test_a_module_that_moves_to_a_new_folder_raises_though_its_variable_is_local(site, tmp_path):
    source = f"WORK = tempfile.mkdtemp(dir='{tmp_path}'); os.chdir(WORK)\n__tenure_local__ = ['WORK']"
    driver = start(site, source, "import cli; report(run(lambda: cli.RATE))")
    assert driver.read() == "error" and "moves to another directory" in driver.output()


def test_a_module_keeps_its_new_folder_on_a_node_that_lacks_the_drivers(site):
    source = """WORK = tempfile.mkdtemp(dir=os.path.dirname(__file__)); os.chdir(WORK)
__tenure_local__ = ["WORK"]
def is_there(): return os.path.samefile(".", WORK)"""
    driver = start(site, source, "import cli; report(run(cli.is_there))")
    assert driver.read() is True, driver.output()


@pytest.mark.parametrize("command", ["subprocess.run('true')", ""], ids=["a command", "control"])
def test_a_report_that_the_script_has_moved_away_from_keeps_its_rows(site, tmp_path, command):
    (tmp_path / "work").mkdir()
    source = f"{command}\nOUT = os.path.abspath('out'); open(OUT, 'w').write('head ')"
    program = f"""os.chdir('{tmp_path}'); import cli; os.chdir('work'); tenure.init()
open(cli.OUT, 'a').write('row '); report([run(lambda: cli.RATE), open(cli.OUT).read()])"""
    driver = start(site, source, program)
    assert driver.read() == ["error", "head row "], driver.output()
    assert "StateError: The caller has imported cli" in driver.output()


# Reloads


@pytest.mark.parametrize("source", ["import not_installed", ""], ids=["fails", "control"])
def test_an_optional_import_before_each_call_costs_no_worker(site, source):
    site.write("home/job/optional.py", source)
    program = """
def call():
    try: import optional
    except ImportError: pass
    return run(lambda: os.getpid())
report(len({call() for _ in range(8)}))"""
    assert start(site, "", program).read() <= 2


@pytest.mark.parametrize("step", ["importlib.reload(other)", "pass"], ids=["reload", "control"])
def test_a_module_keeps_what_it_read_when_another_is_reloaded(site, tmp_path, step):
    (rate := tmp_path / "rate").write_text("1")
    site.write("home/job/other.py")
    program = f"""import cli, importlib, other
first = run(cli.read); open('{rate}', 'w').write('2'); {step}
report([first, run(cli.read)])"""
    driver = start(site, f"RATE = open('{rate}').read()\ndef read(): return RATE", program)
    assert driver.read() == ["1", "1"], driver.output()


# Another checkout


@pytest.mark.parametrize("nodes_mark", [b"node", b"driver"], ids=["differs", "control"])
def test_a_task_imports_the_extension_that_its_node_has_built(site, nodes_mark):
    (built,) = Path(importlib.util.find_spec("numpy").origin).parent.glob("fft/_pocketfft_umath*.so")
    for home, mark in (("home", b"driver"), ("node/home", nodes_mark)):
        site.write(f"{home}/job/model.py")
        site.write(f"{home}/job/build/{built.name}").write_bytes(built.read_bytes() + mark)
    site.add_nodes()
    driver = site.start("""
        def load(folder): return sys.path.insert(0, folder + "/build") or bool(__import__("_pocketfft_umath"))
        report(run(load, os.getcwd()))
        """)
    assert driver.read() is True, driver.output()


@pytest.mark.parametrize(
    "write",
    ["os.system('echo RATE = 5 >' + path)", "open(path, 'w').write('RATE = 5')"],
    ids=["a command", "control"],
)
def test_a_task_imports_the_module_that_its_node_has_built(site, write):
    for home in ("home", "node/home"):
        site.write(f"{home}/job/model.py")
        site.write(f"{home}/job/build/generated.py", "RATE = 1")
    site.add_nodes()
    driver = site.start(f"""
        def load(folder):
            path = folder + "/build/generated.py"; {write}
            return sys.path.insert(0, folder + "/build") or __import__("generated").RATE
        report(run(load, os.getcwd()))
        """)
    assert driver.read() == 5, driver.output()


OPEN_CASES = {
    "test_a_task_imports_the_extension_that_its_node_has_built[differs]": "W154",
    "test_a_task_imports_the_module_that_its_node_has_built[a command]": "W154?",
}


EXPECTED_ERRORS = {
    "test_a_task_imports_the_extension_that_its_node_has_built[differs]": "UnsentDataError",
    "test_a_task_imports_the_module_that_its_node_has_built[a command]": "UnsentDataError",
}


REMEDIES = {
    "test_a_task_reads_the_table_that_its_import_has_left_open": IN_EACH_PROCESS,
    "test_a_file_that_an_import_empties_has_the_heading_that_it_adds_once": IN_EACH_PROCESS,
    "test_a_module_that_is_the_first_to_import_tenure_reads_after_an_inner_move[moves]": send("early.RATE"),
    "test_a_module_that_moves_to_a_new_folder_gives_each_process_its_own": (
        local("cli.WORK") + IN_EACH_PROCESS.naming()
    ),
}
