"""Right programs that attempts at the open bugs about imports have broken."""

import pytest

from support.remedies import local, send
from support.scenes.importing import IN_EACH_PROCESS, start


def test_an_import_that_clears_an_empty_folder_leaves_the_one_that_the_driver_is_in(site, tmp_path):
    source = f"OUT = '{tmp_path}/out'; shutil.rmtree(OUT, ignore_errors=True); os.mkdir(OUT)"
    program = """import cli; folder = os.open(cli.OUT, os.O_DIRECTORY); run(lambda: cli.RATE)
report(os.path.samestat(os.fstat(folder), os.stat(cli.OUT)))"""
    assert start(site, source, program).read() is True


def test_a_tasks_threads_follow_its_move_after_an_import(site, tmp_path):
    (tmp_path / "a/b").mkdir(parents=True)
    program = f"""import concurrent.futures
tenure.shutdown(), os.chdir("{tmp_path}/a/b"), tenure.init()
import cli; os.chdir("..")
def follows():
    with concurrent.futures.ThreadPoolExecutor(1) as thread:
        thread.submit(int), __import__("cli"), os.chdir("..")
        return thread.submit(os.getcwd).result() == os.getcwd()
report(run(follows))"""
    assert start(site, "", program).read() is True


def test_an_import_may_build_a_table_again_in_a_database_that_no_argument_names(site, tmp_path):
    source = """import sqlite3; DB = sqlite3.connect(sys.argv[2] + '.db')
DB.executescript('drop table if exists rates; create table rates as select 3')
def rate(): return DB.execute('select * from rates').fetchall()"""
    driver = start(site, source, "import cli; report(run(cli.rate))", [tmp_path / "out"])
    assert driver.read() == [[3]], driver.output()


def test_a_pool_does_not_repeat_the_move_of_a_module_that_also_sets_a_variable(site, tmp_path):
    (tmp_path / "a/b").mkdir(parents=True)
    source = "os.chdir('..'); os.environ['ROOT'] = HERE = os.getcwd()\ndef here(): return HERE"
    program = f"""tenure.shutdown(), os.chdir("{tmp_path}/a/b"), tenure.init(); import cli
with tenure.Executor(1) as pool: report(pool.submit(cli.here).result(60) == cli.here())"""
    assert start(site, source, program).read() is True


def test_a_pool_does_not_import_a_module_that_no_call_needs(site, tmp_path):
    program = """import cli; open(cli.OUT, 'w').write('row')
with tenure.Executor(1) as pool: pool.submit(int).result(60), report(open(cli.OUT).read())"""
    assert start(site, f"OUT = '{tmp_path}/out'; os.system(': > ' + OUT)", program).read() == "row"


def after_lines_before_tenure(site, lines: str, program: str):
    site.write("home/job/first.py", f"{lines}\nexec(open('driver0.py').read())")
    site.add_nodes()
    again = "'early' in sys.modules or os.execv(sys.executable, [sys.executable, 'first.py', *sys.argv[1:]])"
    return site.start(f"{again}\n{program}")


def test_an_installed_module_has_a_setting_that_came_before_it_and_before_tenure(site):
    for side in ("driver", "node"):
        site.write(f"{side}/site-packages/early.py", "import decimal; SEEN = decimal.getcontext().prec")
    first = "import decimal; decimal.getcontext().prec = 4; import early"
    assert after_lines_before_tenure(site, first, "import early; report(run(lambda: early.SEEN))").read() == 4


@pytest.mark.parametrize("rate", [0, 5])
def test_a_librarys_import_has_what_the_module_took_before_the_import_of_tenure(site, rate):
    site.write("home/job/config.py", "RATE = 0")
    source = "import os; from config import RATE; OWN = os.getpid()\n"
    site.write("home/job/early.py", source + "def seen(): return [RATE, OWN == os.getpid()]")
    program = """import config; from dask.utils import import_required; config.RATE = 1
report(run(lambda: [*import_required("EARLY".lower(), "").seen(), config.RATE]))"""
    driver = after_lines_before_tenure(site, f"import config; config.RATE = {rate}; import early", program)
    assert driver.read() == [rate, True, 1], driver.output()


REMEDIES = {
    "test_an_import_may_build_a_table_again_in_a_database_that_no_argument_names": IN_EACH_PROCESS
    + local("cli.DB").naming(),
    "test_a_librarys_import_has_what_the_module_took_before_the_import_of_tenure[0]": local("early.OWN"),
    "test_a_librarys_import_has_what_the_module_took_before_the_import_of_tenure[5]": local("early.OWN")
    + send("early.RATE"),
}
