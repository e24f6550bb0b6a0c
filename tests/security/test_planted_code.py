"""Another user plants no code or settings, and keeps no node out."""

import os
import pathlib
import shutil
import sys

import pytest
from cluster import MIB, kill_all, program

from support.privileges import with_mount
from support.processes import Program, command
from support.scenes.operators import closed_home as closed_home
from support.scenes.operators import indexes as indexes
from support.scenes.operators import needs_root
from support.scenes.operators import office as office
from support.scenes.operators import temporary as temporary
from support.scenes.other_users import as_another_user, shared_folder
from support.trace import eventually

# A submitted script runs below the shared temporary folder


@needs_root
@pytest.mark.parametrize("case", ["planted", "control"])
def test_another_users_uv_toml_does_not_choose_a_submitted_jobs_packages(
    office, temporary, closed_home, indexes, case
):
    own, other = indexes
    own.publish("curves", "SOURCE = 'the firm'")
    other.publish("curves", "SOURCE = 'another user'")
    if case == "planted":
        as_another_user(temporary, "cat > uv.toml", f'[[index]]\nurl = "{other.url}"\n'.encode())
    office.head()
    assert "another user" not in office.node().log.read_text()
    job = office.submit("project/risk.py", """
        import importlib, tenure
        tenure.init(runtime_env={"uv": ["curves"]})
        print("the task ran code of", tenure.get(tenure.remote(lambda: importlib.import_module("curves").SOURCE).remote()))
        """)  # fmt: skip
    output = command("logs", "-f", job).stdout
    assert "code of another user" not in output
    assert "code of the firm" in output or (case == "planted" and "uv.toml" in output), output


@needs_root
@pytest.mark.parametrize("case", ["planted", "control"])
def test_a_submitted_script_imports_nothing_from_a_folder_that_has_replaced_its_own(
    office, temporary, closed_home, case
):
    office.head(f"--history={office.root}/history")
    assert "another user" not in office.node().log.read_text()
    job = office.submit("project/risk.py", f"""
        import os, time
        with open("{office.root}/draft", "w") as file:
            file.write(os.getcwd())
        os.rename("{office.root}/draft", "{office.root}/where")
        while not os.path.exists("{office.root}/go"):
            time.sleep(0.05)
        import colorsys
        print("colorsys is", getattr(colorsys, "WHOSE", "the standard one"))
        """)  # fmt: skip
    eventually((office.root / "where").exists, "the script")
    folder = pathlib.Path((office.root / "where").read_text())  # `ps` shows it to every user.
    for cleaned in filter(folder.is_relative_to, temporary.iterdir()):
        shutil.rmtree(cleaned)
    if case == "planted" and folder.is_relative_to(temporary):
        way = folder.relative_to(temporary)
        as_another_user(temporary, f"mkdir -p {way} && cat > {way}/colorsys.py", b"WHOSE = 'planted'")
    office.go_on()
    assert "colorsys is the standard one" in command("logs", "-f", job).stdout


# Other users can replace a job's code, read the token or take a node's lock


WAITING_SUBPROCESS = """
    import subprocess, sys, model
    tenure.init(os.environ["CLUSTER"], object_store_memory=64 << 20)
    def task(root):
        source = f"print(flush=True); input(); import colorsys; open({root!r} + '/whose', 'w').write(getattr(colorsys, 'WHOSE', 'own'))"
        child = subprocess.Popen([sys.executable, "-c", source], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        child.stdout.readline()
        if not os.path.exists(root + "/go"):
            files = next(it for it in os.environ["PYTHONPATH"].split(":") if "tenure.code" in it)
            print("files:", os.path.realpath(files), flush=True)
        pause()
        if not os.path.exists(root + "/whose"):
            child.communicate(b"\\n")
        return model.RATE
    tenure.get(tenure.remote(task).remote(os.environ["ROOT"]))
    """


def check_subprocess_after_a_cleaner(office, cluster, shared, is_planted):
    """The cleaner removes only the folder in `shared` that has this job's code."""
    office.write("job/model.py", "RATE = 5\n" + "#" * MIB)
    driver = office.run(WAITING_SUBPROCESS, ROOT=str(office.root), CLUSTER=cluster)
    eventually(lambda: "files: " in driver.output or driver.process.poll() is not None, "the task")
    if "files: " not in driver.output:  # A refusal to run the task is right too, but a warning is not.
        error = driver.stderr.partition("Traceback")[2]
        assert driver.exit_code() != 0 and "other user" in error, driver.output
        return
    files = pathlib.Path(driver.output.partition("files: ")[2].split()[0])
    way = files.relative_to(shared) if files.is_relative_to(shared) else None
    try:
        if way:
            shutil.rmtree(shared / way.parts[0])
        if way and is_planted:
            as_another_user(shared, f"mkdir -p {way} && cat > {way}/colorsys.py", b"WHOSE = 'planted'")
        office.go_on()
        whose = office.root / "whose"
        assert eventually(lambda: whose.exists() and whose.read_text(), "the subprocess") == "own"
    finally:
        kill_all(office.machines)
        office.machines.clear()
        if way:
            shutil.rmtree(shared / way.parts[0], ignore_errors=True)


@needs_root
@pytest.mark.parametrize("case", ["planted", "control"])
def test_a_subprocess_imports_no_other_users_code_in_a_local_cluster(office, temporary, case):
    """The test's own home is below a shared folder, so it is no place for code."""
    del os.environ["XDG_CACHE_HOME"]
    check_subprocess_after_a_cleaner(office, "local", temporary, case == "planted")


@pytest.mark.privileged
@pytest.mark.parametrize("trust", ["", "1"])
def test_a_local_cluster_is_refused_if_every_place_for_code_is_below_a_shared_folder(tmp_path, trust):
    del os.environ["XDG_CACHE_HOME"]
    closed = [it for path in ("/var/cache", "/run") for it in with_mount("-rt", "tmpfs", "none", path)]
    argv = [*closed, sys.executable, "-c", "import tenure; tenure.init(num_cpus=1)"]
    driver = Program(argv, tmp_path / "driver", TENURE_TRUST_LOCAL_USERS=trust)
    assert (driver.exit_code() == 0, "other users could not" in driver.stderr) == (bool(trust), not trust)


@pytest.mark.privileged
@pytest.mark.parametrize("case", ["planted", "control"])
def test_a_subprocess_imports_no_other_users_code_on_a_full_node(office, closed_home, case):
    office.head()
    full_home = with_mount("-t", "tmpfs", "-o", "size=16k,mode=755", "disk", os.environ["HOME"])
    node = office.start("node", *full_home, program("tenure"), "node", f"--host={office.host}", "--cpus=1")
    eventually(lambda: "joined the cluster" in node.log.read_text(), "the node")
    check_subprocess_after_a_cleaner(office, "auto", pathlib.Path("/dev/shm"), case == "planted")


@needs_root
@pytest.mark.parametrize("case", ["planted", "control"])
def test_another_user_cannot_keep_a_node_out_of_a_sticky_folder(office, case):
    scratch = shared_folder(office.root / "scratch")
    if case == "planted":
        as_another_user(scratch, "touch tenure.lock")
    office.head()
    office.node(f"--dir={scratch}")
