"""An import that shares a file which it has written, or is run again."""

import pytest

from support.remedies import local
from support.scenes.importing import IN_EACH_PROCESS, start

WRITES = "file = open(OUT, 'wb+'); file.write(b'1'); file.flush()\n"
SHARES_IT = {
    "a map": "import mmap; mmap.mmap(file.fileno(), 1)[0] += 1; FOUND = open(OUT).read()",
    "a later map": "file.close(); import numpy; it = numpy.memmap(OUT, 'u1'); it += 1\n"
    "FOUND = bytes(it).decode()",
    "a descriptor": "os.write(os.open(OUT, os.O_WRONLY | os.O_APPEND), b'1')\n"
    "FOUND = str(len(open(OUT).read()))",
    "a command": "FOUND = str(1 + int(subprocess.check_output(['cat', OUT])))",
    "a lock": "import fcntl, _io; fcntl.flock(file, fcntl.LOCK_SH)\n"
    "FOUND = str(1 + os.path.sameopenfile(file.fileno(), (real := _io.FileIO(OUT)).fileno()))",
}


@pytest.mark.parametrize("how", SHARES_IT)
def test_an_import_has_the_real_file_once_it_shares_that_with(site, tmp_path, how):
    source = f"OUT = '{tmp_path}/work'\n{WRITES}{SHARES_IT[how]}\ndef found(): return FOUND"
    driver = start(site, source, "import cli; open(cli.OUT, 'w').write('77777'); report(run(cli.found))")
    assert driver.read() == "2", driver.output()


def test_a_command_writes_to_the_real_file_that_an_import_has_opened_for_it(site, tmp_path):
    source = f"""OUT = '{tmp_path}/out'
with open(OUT, 'w') as file: print(1, file=file, flush=True), subprocess.run(['echo', '2'], stdout=file)
FOUND = [subprocess.getoutput('cat ' + OUT).split(), open(OUT).read().split()]
def found(): return FOUND"""
    driver = start(site, source, "import cli; open(cli.OUT, 'w').write('77777'); report(run(cli.found))")
    assert driver.read() == [["1", "2"]] * 2, driver.output()


@pytest.mark.parametrize("mode", ["wb", "wb+"])
def test_an_import_writes_over_what_its_command_has_made(site, tmp_path, mode):
    source = f"OUT = '{tmp_path}/out'; os.system('printf raw >' + OUT); open(OUT, '{mode}').write(b'done')"
    driver = start(site, source, "import cli; report([run(lambda: cli.RATE), open(cli.OUT).read()])")
    assert driver.read() == [3, "done"], driver.output()


def test_an_import_cannot_catch_its_refusal_and_go_on_without_its_command(site, tmp_path):
    source = f"OUT = sys.argv[2]\n{WRITES}try: subprocess.run('true')\nexcept Exception: RATE = 0"
    driver = start(site, source, "import cli; report(run(lambda: cli.RATE))", [tmp_path / "out"])
    assert driver.read() == "error" and "not at import" in driver.output()


def test_tasks_follow_a_reload_that_has_read_another_file(site, tmp_path):
    (rate := tmp_path / "rate").write_text("5")
    program = f"""
import importlib, cli
child = tenure.remote(cli.read)
seen = []
for rate in "67":
    open("{rate}", "w").write(rate), importlib.reload(cli)
    seen += [run(cli.read), tenure.get(child.remote()), run(lambda: tenure.get(child.remote()))]
report(seen)"""
    driver = start(site, f"RATE = open('{rate}').read()\ndef read(): return RATE", program)
    assert driver.read() == ["6"] * 3 + ["7"] * 3, driver.output()


REMEDIES = {
    "test_an_import_has_the_real_file_once_it_shares_that_with": IN_EACH_PROCESS
    + local("cli.it", "cli.real").naming(),
    "test_a_command_writes_to_the_real_file_that_an_import_has_opened_for_it": IN_EACH_PROCESS,
    "test_an_import_writes_over_what_its_command_has_made": IN_EACH_PROCESS,
}
