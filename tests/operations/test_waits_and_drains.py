"""Drains that wait in vain, a time limit that rebuilds use up, and assignments under IPython."""

import pytest

from support.marks import REPRODUCTION
from support.scenes.notebooks import cases, install_library, run_notebook, run_with
from support.scenes.passing_faults import needs_gcc, start

pytestmark = REPRODUCTION


@cases(prints="print", control="len")
def test_with_no_head_a_node_on_which_only_children_ran_drains_after_their_job(site, case):
    leaver, *_ = site.cluster.add_nodes(2)
    driver = site.start(f"""
        child = tenure.remote(resources={{"n0": 1}})(lambda: {case}("3 trades were skipped"))
        report(run(lambda: tenure.get(child.remote()), resources={{"n1": 1}}))
        pause()
        """)
    driver.read()
    site.cluster.head.kill()
    driver.go_on()
    driver.finish()
    leaver.process.terminate()
    leaver.process.wait(60)
    assert "stopping before it has drained" not in leaver.log.read_text()


@pytest.mark.parametrize("kills", [True, False], ids=["killed", "control"])
@cases(at_once="tenure.get(parts)", in_turn="map(tenure.get, parts)")
def test_many_short_rebuilds_do_not_use_up_a_time_limit(site, case, kills):
    node, _ = site.add_nodes(2, cpus=2)
    driver = site.start(f"""
        @tenure.remote(resources={{"n0": 1}})
        def simulate(folder):
            time.sleep(0.7 if os.path.exists(folder + "/go") else 0)
            return bytes(1_000_000)

        @tenure.remote(timeout=6, max_retries=0, resources={{"n1": 1}})
        def total(parts):
            return sum(map(len, {case}))

        parts = [simulate.remote(sys.argv[1]) for _ in range(24)]
        tenure.wait(parts, num_returns=24, fetch_local=False)
        report("ready")
        pause()
        report(outcome(lambda: tenure.get(total.remote(parts), timeout=60)))
        """)
    driver.read()
    if kills:
        node.kill()
        node.start()
    driver.go_on()
    assert driver.read() == 24_000_000, driver.output()[-400:]


BEFORE_AND_AFTER_SEND = """
def digits():
    try: return tenure.get(tenure.remote(lambda: precise.context.digits).remote(), timeout=60)
    except tenure.exceptions.StateError as error: return error.variables
print(__import__("json").dumps([digits(), tenure.send("precise.context.digits") or digits()]))
"""
REFUSED_THEN_RIGHT = [["precise.context.digits"], 50]


@cases(ipython="ipython", run_i="%run -i job.py", control_run="%run job.py", control="python")
def test_task_has_what_a_file_that_ipython_runs_has_assigned_in_a_library(site, case):
    install_library(site)
    site.write(
        "home/job/job.py", f"import precise, tenure\nprecise.context.digits = 50\n{BEFORE_AND_AFTER_SEND}"
    )
    if case.startswith("%"):
        digits = run_notebook(site, case)
    else:
        digits = run_with(
            site, *(["-m", "IPython", "--colors=nocolor"] if case == "ipython" else []), "job.py"
        )
    assert digits == REFUSED_THEN_RIGHT


@cases(
    name_used_before="context = precise.__name__\ncontext = precise.context",
    annotated="context: object = precise.context",
    star_after_a_call="tenure.get(tenure.remote(abs).remote(1))\nfrom precise import *",
    control="import precise\ncontext = precise.context",
)
def test_task_has_what_the_script_has_assigned_through_an_alias(site, case):
    install_library(site)
    first = "" if "*" in case else "import precise\n"
    site.write(
        "home/job/job.py",
        f"import tenure\n{first}{case}\nimport precise\ncontext.digits = 50\n{BEFORE_AND_AFTER_SEND}",
    )
    assert run_with(site, "job.py") == REFUSED_THEN_RIGHT


@needs_gcc
@cases(read_errors="reads", control="nothing")
def test_a_drain_hands_over_what_is_in_memory_though_its_disk_reads_nothing(site, monkeypatch, case):
    """The older half of the results is on the disk. Their offers fill the window, and are made again and again."""
    script = f"""
        @tenure.remote
        def make(n, log):
            with open(log, "a") as file:
                print(n, file=file)
            return n.to_bytes(8) * 1000

        refs = [make.remote(n, ROOT + "/log") for n in range(4000)]
        tenure.wait(refs, num_returns=len(refs), fetch_local=False)
        open(ROOT + "/{case}", "w").close()
        report("ready")
        pause()
        os.remove(ROOT + "/{case}")
        tenure.get(refs[-500:], timeout=60)
        report(sum(int(line) >= 3500 for line in open(ROOT + "/log")))
        """
    node, driver = start(site, monkeypatch, script, is_disk_shared=True)
    driver.read()
    site.cluster.add_node()
    site.cluster.wait_for_nodes()
    node.process.terminate()
    node.process.wait(60)
    driver.go_on()
    assert driver.read() == 500
