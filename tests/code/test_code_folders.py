"""Where a job's files go when neither a node's folder nor its memory is ideal, and an edit that is hidden."""

import subprocess

import pytest

from support.marks import REPRODUCTION
from support.scenes.restarts import restart_on

pytestmark = [pytest.mark.trusts_local_users, *REPRODUCTION]


def test_a_subprocess_finds_the_jobs_module_in_a_folder_with_a_colon_in_a_container(site):
    site.write("home/job/book.py", "RATE = 5")
    [node] = site.add_nodes()
    restart_on(site, node, {"/dev/shm": "noexec"}, dir=site.cluster.folder / "run-20:15")
    driver = site.start("""
        import book
        report(run(lambda: book and os.popen(f"{sys.executable} -c 'import book; print(book.RATE)'").read()))
    """)
    assert driver.read() == "5\n", driver.output()


@pytest.mark.parametrize("name", ["run-20:15", "run-20-15"], ids=["colon", "control"])
def test_a_shell_runs_the_jobs_program_though_one_node_has_an_odd_folder_in_a_container(site, name):
    """Containers mount `/dev/shm` with `noexec`. The node's own folder allows execution."""
    site.write("home/job/book/tool", "#!/bin/sh\necho 5\n").chmod(0o755)
    site.write(
        "home/job/book/__init__.py",
        """
        import os

        def rates():
            return os.popen(os.path.dirname(__file__) + "/tool --all").read().split()
        """,
    )
    node, _ = site.add_nodes(2)
    restart_on(site, node, {"/dev/shm": "noexec"}, dir=site.cluster.folder / name)
    driver = site.start("""
        import book
        rates = tenure.remote(book.rates).options(scheduling_strategy="SPREAD", max_retries=0)
        report(tenure.get([rates.remote() for _ in range(8)], timeout=60))
    """)
    outcomes = driver.read()
    assert outcomes == [["5"]] * 8


@pytest.mark.parametrize("option", ["noexec", "exec"], ids=["noexec", "control"])
def test_a_task_that_starts_no_program_runs_though_its_files_fit_only_on_a_disk(site, option):
    site.write("home/job/book/tool", "#!/bin/sh\n").chmod(0o755)
    site.write("home/job/book/prices.csv", "1\n" * (3 << 20))
    site.write("home/job/book/__init__.py", "def total(): return 42")
    [node] = site.add_nodes()
    restart_on(site, node, {node.folder: option, "/dev/shm": "size=4m"})
    outcome = site.start("import book; report(run(book.total))").read()
    assert outcome == 42


CHORES = {"linked": "ln rate.txt {root}/link", "closed": "chmod go-r rate.txt", "control": "true"}


@pytest.mark.parametrize("chore", CHORES)
def test_a_task_that_read_an_edit_runs_again_though_that_was_undone_and_the_file_linked_or_closed(
    site, trace, chore
):
    site.write("home/job/book/__init__.py", "import os\nRATE = os.path.dirname(__file__) + '/rate.txt'")
    site.write("home/job/book/rate.txt", "5")
    [node] = site.add_nodes()
    driver = site.start(f"""
        import book

        def reach(step):
            with open(f"{trace.folder}/{{step}}.notes", "a") as notes:
                print("n0", os.getpid(), file=notes)
            while not os.path.exists(f"{site.root}/after_{{step}}"):
                time.sleep(0.02)

        def price():
            reach("start")
            with open(book.RATE) as file:
                rate = int(file.read())
            reach("read")
            return rate

        report(run(price, max_retries=0, timeout=60))
    """)
    steps = {
        "start": "cp -p rate.txt {root}/original && printf 1 > rate.txt",
        "read": "cp -p {root}/original rate.txt && " + CHORES[chore],
    }
    for step, action in steps.items():
        trace.wait_for(step)
        [file] = node.folder.glob("tenure.code/**/rate.txt")
        subprocess.run(action.format(root=site.root), shell=True, cwd=file.parent, check=True)
        (site.root / f"after_{step}").touch()
    outcome = driver.read()
    assert outcome == 5


OPEN_CASES = {
    "test_a_task_that_starts_no_program_runs_though_its_files_fit_only_on_a_disk[noexec]": "R184",
}


EXPECTED_ERRORS = {
    "test_a_task_that_starts_no_program_runs_though_its_files_fit_only_on_a_disk[noexec]": "is mounted with noexec",
}
