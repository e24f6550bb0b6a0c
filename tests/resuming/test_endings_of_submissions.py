"""A submitted job always ends, and only its success closes its run."""

import os
import signal

import pytest

from support.processes import command
from support.scenes.nights import NIGHT, saved
from support.scenes.nights import desk as desk


@pytest.mark.parametrize("argument", ["--help", "--dry-run", "--day=2", pytest.param("--typo", id="control")])
def test_a_submission_that_never_gets_the_run_leaves_its_checkpoints(desk, night, argument):
    night.write("""
        import argparse, logging
        parser = argparse.ArgumentParser()
        parser.add_argument("--day")
        parser.add_argument("--dry-run", action="store_true")
        if not parser.parse_args().dry_run:
            try:
                tenure.init(resume=True)
            except tenure.exceptions.ResumeError:
                logging.exception("This is not that run's job.")
            else:
                tenure.get(tenure.checkpoint("first", square.remote, 3))
                sys.exit("The report has failed.")
        """)
    desk.start()
    assert (desk.status(desk.submit()), saved(night)) == (1, 1)
    assert desk.status(desk.submit(argument)) is not None
    assert desk.status(desk.submit()) == 1
    assert night.trace.count("square") == 1


@pytest.mark.parametrize("kill", [True, pytest.param(False, id="control")])
def test_a_killed_job_whose_script_skips_failed_trades_is_no_success(desk, night, trace, kill):
    night.write("""
        tenure.init(resume=True)
        prices = [tenure.checkpoint("first", square.remote, 3), tenure.remote(trace.stop_at).remote("gate")]
        for price in prices:
            try:
                print(tenure.get(price))
            except tenure.exceptions.TenureError as error:
                print("skipped:", error)
        """)
    desk.start()
    job = desk.submit()
    night.wait_until_saved(1)
    if kill:
        assert command("kill", job).returncode == 0
    else:
        trace.open("gate")
    assert (desk.status(job), night.listed()[0]["state"]) == ((137, "abandoned") if kill else (0, "finished"))


ENDINGS = {
    "os_exit": "main(); tenure.shutdown(); os._exit(0)",
    "in_a_subprocess": "main() if sys.argv[1:] else subprocess.run([sys.executable, __file__, 'go'], check=True)",
    "control": "main()",
}


@pytest.mark.parametrize("ending", ENDINGS)
def test_status_0_closes_the_run_so_that_the_next_night_starts_afresh(desk, night, tmp_path, ending):
    night.write(f"""
        import subprocess
        def main():
            tenure.init(resume=RUN + "-own")
            read = tenure.remote(lambda: open("{tmp_path}/quotes").read())
            print("prices of", tenure.get(tenure.checkpoint("quotes", read.remote)))
        {ENDINGS[ending]}
        """)
    desk.start()
    for day in "Monday", "Tuesday":
        (tmp_path / "quotes").write_text(day)
        assert desk.status(job := desk.submit()) == 0
        assert f"prices of {day}" in command("logs", "-f", job).stdout


@pytest.mark.parametrize("day", ["tenure.put(time.time())", pytest.param("time.time()", id="control")])
def test_a_job_that_differs_from_its_run_is_not_launched_again(desk, night, trace, day):
    night.write(f"""
        trace.note("launch")
        tenure.init(resume=True)
        tenure.get(tenure.checkpoint("first", square.remote, {day}))
        sys.exit(3)
        """)
    desk.start()
    assert desk.status(desk.submit()) == 3
    assert (desk.status(desk.submit(options=["--restarts=2"])), trace.count("launch")) == (1, 2)


@pytest.mark.parametrize("path", ["os.path.abspath('data')", pytest.param("'data'", id="control")])
def test_a_submitted_job_that_gives_its_workers_a_path_in_its_folder_resumes(desk, night, trace, path):
    night.write(NIGHT.replace("True", f"True, runtime_env={{'env_vars': {{'DATA': {path}}}}}"))
    desk.start()
    job = desk.submit()
    night.wait_until_saved(1)
    os.kill(trace.wait_for("gate").pid, signal.SIGKILL)
    trace.open("gate")
    assert desk.status(job) == 0, command("logs", "-f", job).stdout


@pytest.mark.parametrize("run", ["", pytest.param("/run", id="control")])
def test_a_script_in_the_folder_of_its_run_is_sent_or_refused(desk, night, run):
    night.write("print('it ran')")
    desk.start()
    done = command("submit", f"--run={night.folder}{run}", str(night.folder / "night.py"))
    assert done.returncode != 0 or "it ran" in command("logs", "-f", done.stdout.strip()).stdout


@pytest.mark.parametrize("name", [b"z\xfcrich.csv", pytest.param("z\xfcrich.csv".encode(), id="control")])
def test_a_job_ends_though_a_bucket_cannot_take_the_name_of_a_file_that_it_left(desk, night, s3, name):
    night.address = f"{s3.address}/run"
    night.write(f"open({name}, 'w').write('as an old archive has it')")
    desk.start()
    assert desk.status(desk.submit(), 30) == 0


@pytest.mark.parametrize("nodes_have_access", [False, pytest.param(True, id="control")])
def test_a_job_ends_whose_script_has_its_own_key_to_its_bucket(desk, night, s3, nodes_have_access):
    night.write(f"""
        os.environ["AWS_SECRET_ACCESS_KEY"] = "{os.environ["AWS_SECRET_ACCESS_KEY"]}"
        tenure.init(resume="{s3.address}/run")
        tenure.get(tenure.checkpoint("first", square.remote, 3))
        tenure.finish_run()
        trace.note("end")
        """)
    if not nodes_have_access:
        os.environ["AWS_SECRET_ACCESS_KEY"] = "that-of-another-account"
    desk.start()
    job = desk.submit()
    night.trace.wait_for("end")
    assert desk.status(job, 30) == 0


@pytest.mark.parametrize("size", [pytest.param(1 << 40, id="huge"), pytest.param(1 << 20, id="control")])
def test_a_job_that_leaves_a_scratch_file_larger_than_memory_runs_once_and_ends(desk, night, trace, size):
    night.write(f"trace.note('launch')\nopen('paths.memmap', 'wb').truncate({size})")
    for _ in range(2):  # The limit keeps a machine that overcommits from reading the whole sparse file.
        desk.cluster.add_node(prefix=["prlimit", f"--data={16 << 30}"])
    desk.cluster.wait_for_nodes()
    assert (desk.status(desk.submit(), 35), trace.count("launch")) == (size > 1 << 30, 1)
