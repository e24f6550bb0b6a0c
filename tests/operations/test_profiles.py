"""A user can see why a job is slow, also from the notebook that has started its cluster."""

import json
import re
import xml.etree.ElementTree as ET

import tenure
from support.processes import command

WAITS = """
import time, tenure
tenure.init(name={name!r}, num_cpus=1)
print("ready", flush=True)
time.sleep(600)
"""


def test_a_profile_shows_a_jobs_functions_and_their_names_stay_text(cluster, trace, tmp_path):
    source = "def calibrate():\n    trace.note('began')\n    time.sleep(600)"

    def task():
        import time

        names = {"trace": trace, "time": time}
        exec(compile(source, "<b>&amp", "exec"), names)
        names["calibrate"]()

    cluster.start()
    flags = f"--address={cluster.address}", "--seconds=1", f"--output={tmp_path / 'out.svg'}"
    job = tenure.get_runtime_context().get_job_id()
    refusal = command("profile", job, *flags)
    assert refusal.returncode == 1 and "nothing to profile" in refusal.stderr
    stuck = tenure.remote(task).remote()
    trace.wait_for("began")
    assert re.search(r"\d%  calibrate \(<b>&amp:1\)", command("profile", job, *flags).stdout)
    titles = [it.text for it in ET.parse(tmp_path / "out.svg").findall(".//{*}title")]
    assert any(it.startswith("calibrate (<b>&amp:1): ") for it in titles)
    assert tenure.wait([stuck], timeout=0)[0] == [], "looking interrupted its system call"


def test_commands_find_the_cluster_that_a_program_has_started(script):
    def names(output):
        return [it["name"] for it in json.loads(output)["jobs"]]

    first = script(WAITS.format(name="first"))
    first.wait_for_output("ready")
    assert names(command("jobs", "--json").stdout) == ["first"]

    asks = WAITS.replace(
        'print("ready"', 'import os, sys; os.system(sys.executable + " -m tenure jobs --json"); print("ready"'
    )
    second = script(asks.format(name="second"))
    second.wait_for_output("ready")
    assert names(second.stdout.removesuffix("ready\n")) == ["second"]
    refusal = command("jobs").stderr
    assert "several programs" in refusal and f"(pid {first.process.pid})" in refusal

    first.process.kill()
    first.exit_code()
    assert names(command("jobs", "--json").stdout) == ["second"]


def test_a_cells_traceback_has_its_lines(script):
    source = """
        import tenure
        from IPython.core.interactiveshell import InteractiveShell
        shell = InteractiveShell.instance()
        shell.run_cell("import tenure\\ndef price(notional):\\n    return 100 / notional", store_history=True)
        shell.run_cell("handle = tenure.remote(lambda: price(0)).remote()", store_history=True)
        try:
            tenure.get(shell.user_ns["handle"])
        except ZeroDivisionError as error:
            print(error)
    """
    assert ", line 3, in price\n    return 100 / notional\nZeroDivisionError" in script(source).succeed()
