"""When something goes wrong, the user is told, and told the truth."""

import re

import pytest

UNREAD = "nobody read its error"

FAILING = """
    import asyncio, os, sys, time, tenure
    tenure.init(num_cpus=2)
    fail = tenure.remote(lambda *_: 1 / 0)
    echo = tenure.remote(lambda *values: values)
    finish = lambda *refs: tenure.wait(list(refs), num_returns=len(refs))
    def read(refs):
        try: tenure.get(refs)
        except tenure.exceptions.TenureError: pass
"""


def test_failure_of_a_task_that_nobody_reads_is_reported(site):
    site.add_nodes()
    driver = site.start("""
        def write_report(): raise OSError("the archive is full")
        tenure.wait([tenure.remote(write_report).remote()])
        time.sleep(10)
        """)
    driver.process.wait(60)
    assert "OSError" in driver.output() or "the archive is full" in driver.output()


@pytest.mark.parametrize(
    "program",
    [
        "kept = fail.remote(); finish(kept)",
        "finish(echo.remote(echo.remote(fail.remote())))",
        "finish(*fail.options(num_returns=3).remote())",
        "read(tenure.remote(lambda: finish(fail.remote()) and None).remote()); time.sleep(2)",
        "finish(tenure.remote(os._exit).options(max_retries=0).remote(1))",
        "list(tenure.as_completed([fail.remote()]))",
        "kept = tenure.get(tenure.remote(lambda: [fail.remote()]).remote()); finish(*kept)",
    ],
)
def test_an_unread_failure_is_reported_once(script, program):
    driver = script(f"{FAILING}\n    {program}")
    driver.succeed()
    assert driver.stderr.count(UNREAD) == 1


@pytest.mark.parametrize(
    ("ending", "reports"),
    [
        ("tenure.wait(tenure.get(outer))", 1),
        ("pass", 1),
        ("outcome(lambda: tenure.get(tenure.get(outer)))", 0),
    ],
)
def test_a_failed_child_that_the_driver_holds_until_it_leaves_is_reported_unless_read(site, ending, reports):
    site.add_nodes(2)
    driver = site.start(f"""
        fail = tenure.remote(lambda: 1 / 0)
        outer = tenure.remote(lambda: tenure.wait([fail.remote()])[0]).remote()
        tenure.wait([outer])
        {ending}
        """)
    assert driver.finish().count(UNREAD) == reports


def test_the_failure_of_a_task_whose_handle_was_dropped_is_reported_while_the_job_runs(script):
    driver = script(f"{FAILING}\n    sys.stderr = sys.stdout; fail.remote(); time.sleep(600)")
    driver.wait_for_output("ZeroDivisionError")


@pytest.mark.parametrize(
    "program",
    [
        "read(fail.remote())",
        "read(echo.remote(fail.remote(), fail.remote()))",
        "refs = [fail.remote() for _ in range(9)]; read(refs); finish(*refs)",
        "read(tenure.remote(lambda refs: read(refs)).remote([fail.remote()]))",
        "fail.remote().future().exception()",
        "ref = tenure.remote(time.sleep).remote(600); tenure.cancel(ref); finish(echo.remote(ref))",
        "tenure.remote(time.sleep).remote(600)",
        "tenure.Executor().submit(divmod, 1, 0).exception()",
    ],
)
def test_a_failure_that_was_read_or_asked_for_is_not_reported(script, program):
    driver = script(f"{FAILING}\n    {program}")
    driver.succeed()
    assert driver.stderr == ""


def test_a_flood_of_unread_failures_is_counted_and_hides_no_other(script):
    flood = "finish(*[fail.remote() for _ in range(2000)]); time.sleep(0.5)"
    driver = script(f"{FAILING}\n    {flood}; finish(tenure.remote(open).remote('/no/archive'))")
    driver.succeed()
    assert driver.stderr.count(UNREAD) == 4
    assert "/no/archive" in driver.stderr and "1997 more failed tasks" in driver.stderr


def test_stack_of_a_segmentation_fault_reaches_the_driver(site):
    site.add_nodes()
    driver = site.start("""
        import ctypes
        def read_null_pointer(): ctypes.string_at(0)
        def task(): read_null_pointer()
        report(run(task, max_retries=0))
        time.sleep(3)  # output may come after the error
        """)
    assert driver.read() == "error"
    assert "read_null_pointer" in driver.finish()


@pytest.mark.parametrize("env_vars", [{}, {"DESK": "rates"}])
@pytest.mark.parametrize("is_local", [True, False])
def test_the_stack_of_an_abort_reaches_the_driver(cluster, script, env_vars, is_local):
    cluster.add_node()
    where = "'local', num_cpus=1" if is_local else repr(cluster.address)
    driver = script(f"""
        import os, tenure
        tenure.init({where}, runtime_env={{"env_vars": {env_vars}}})
        def give_up(): os.abort()
        tenure.wait([tenure.remote(max_retries=0)(lambda: give_up()).remote()])
    """)
    driver.succeed()
    assert "in give_up" in driver.stderr


def test_info_lines_of_tasks_are_shown_when_the_driver_asks_for_them(site):
    site.add_nodes()
    driver = site.start("""
        import logging
        logging.basicConfig(level=logging.INFO)
        tenure.init(logging_level=logging.INFO)
        run(lambda: logging.getLogger("pricing").info("priced scenario %d", 7))
        time.sleep(3)  # output may come after the result
        """)
    assert "priced scenario 7" in driver.finish() + site.tenure("logs").stdout


def test_status_does_not_count_a_finished_driver_as_dead(site):
    site.add_nodes()
    site.start("run(abs, -1); tenure.shutdown()").finish()
    site.watch(lambda: re.search(r"[1-9]\d* dead", site.tenure("status").stdout), 5)
    status = site.tenure("status")
    assert status.returncode == 0 and not re.search(r"[1-9]\d* dead", status.stdout), status.stdout


def test_very_long_task_name_does_not_crash_tenure_jobs(site):
    site.add_nodes()
    site.start("report(run(abs, -1, name='x' * 70_000)); pause()").read()
    site.watch(lambda: site.tenure("jobs").returncode != 0, 3)
    jobs = site.tenure("jobs")
    assert jobs.returncode == 0, jobs.stderr


def test_head_refuses_or_warns_of_a_one_letter_secret(site):
    script = """
        import subprocess
        os.environ["TENURE_TOKEN"] = "a"
        subprocess.run(["timeout", "5", os.environ["TENURE"], "head", "--host=10.9.0.1", "--dir=head"])
        """
    output = site.start(script, network="ip address add 10.9.0.1/32 dev lo").finish()
    assert re.search("secret|token", output.replace(str(site.root), ""), re.IGNORECASE), output


def test_very_long_task_name_is_shortened_in_every_answer(site):
    site.add_nodes()
    site.start("""
        kept = tenure.remote(lambda: print("hello")).options(name="first" + "é" * 1_000_000 + "last").remote()
        report(tenure.get(kept))
        pause()
        """).read()
    for command in ("jobs", "memory", "logs", "timeline"):
        answer = site.tenure(command).stdout
        assert "firsté" in answer and "élast" in answer and len(answer) < 2000, answer[:2000]
