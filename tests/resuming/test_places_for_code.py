"""A node's --dir is large and sound, and is below a shared /scratch."""

import os
import shutil
from pathlib import Path

import pytest
from cluster import MIB, program

from support.processes import command
from support.scenes.operators import office as office
from support.scenes.other_users import OWNER, make, shared_folder
from support.trace import eventually

pytestmark = pytest.mark.privileged
AS_THE_OWNER = [
    "setpriv", f"--reuid={OWNER}", f"--regid={OWNER}", "--clear-groups",
    "--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search",
]  # fmt: skip


def start(office, *prefix):
    office.head()
    scratch = shared_folder(office.root / "scratch")
    node = office.start(
        "node", "env", "-u", "XDG_CACHE_HOME", f"TMPDIR={scratch}", *prefix, program("tenure"), "node",
        f"--host={office.host}", "--cpus=1", f"--store-memory={64 * MIB}", f"--dir={scratch}/node",
    )  # fmt: skip
    eventually(lambda: node.check_running() or "joined the cluster" in node.log.read_text(), "the node")
    return f"--run={scratch}/run"


@pytest.mark.parametrize("work", ["task", "script"])
@pytest.mark.parametrize("logs_out", [True, pytest.param(False, id="control")])
def test_a_node_works_after_the_user_who_started_it_has_logged_out(office, logs_out, work):
    """The home does not suit, as a network's does not. logind removes /run/user/UID at logout."""
    runtime = make(Path(os.environ["XDG_CACHE_HOME"], "run-user"), OWNER, OWNER, 0o700)
    run = start(office, "HOME=/nonexistent", f"XDG_RUNTIME_DIR={runtime}", *AS_THE_OWNER)
    if logs_out:
        shutil.rmtree(runtime)
    if work == "script":
        done = command("wait", office.submit("desk/risk.py", "print(3)", run))
        assert done.returncode == 0, done.stderr
    else:
        driver = office.run("""
            import pathlib, sys, tempfile
            with tempfile.TemporaryDirectory() as folder:  # The node does not share it.
                pathlib.Path(folder, "book.py").write_text("def rate(): return 3")
                tenure.init(runtime_env={"py_modules": [f"{folder}/book.py"]})
            print(tenure.get(tenure.remote(lambda: __import__("book").rate()).remote(), timeout=30))
        """)
        assert driver.succeed() == "3\n"


@pytest.mark.parametrize("size", ["8m", pytest.param("64m", id="control")])
def test_a_submitted_script_has_the_room_of_its_nodes_folder(office, size):
    home = make(Path(os.environ["XDG_CACHE_HOME"], "home"))
    mount = f'mount -t tmpfs -o size={size},mode=700 home {home} && exec "$@"'
    run = start(office, f"HOME={home}", "unshare", "--mount", "sh", "-c", mount, "sh")
    job = office.submit("desk/risk.py", "open('paths.bin', 'wb').write(bytes(16 << 20))", run)
    assert command("wait", job).returncode == 0, command("logs", "-f", job).stdout


@pytest.mark.parametrize("clears", [True, pytest.param(False, id="control")])
def test_a_success_has_all_its_files_though_the_users_cache_was_cleared(office, clears):
    home = make(Path(os.environ["XDG_CACHE_HOME"], "home"))
    run, root = start(office, f"HOME={home}"), office.root
    source = f"""
        import pathlib, time
        def report(desk):
            (folder := pathlib.Path(__file__).with_name("reports")).mkdir(parents=True, exist_ok=True)
            (folder / desk).write_text("priced")
        report("rates")
        time.sleep(3)  # It is saved meanwhile.
        pathlib.Path("{root}/priced").touch()
        while not pathlib.Path("{root}/go").exists():
            time.sleep(0.05)
        report("credit")
    """
    job = office.submit("desk/risk.py", source, run)
    eventually((root / "priced").exists, "the first report")
    if clears:
        shutil.rmtree(home / ".cache")
    office.go_on()
    assert command("wait", job).returncode == 0
    assert {it.name for it in root.glob("scratch/run/*/files/**/reports/[a-z]*")} == {"rates", "credit"}


OPEN_CASES = {
    "test_a_node_works_after_the_user_who_started_it_has_logged_out[True-task]": "oncall-12",
    "test_a_node_works_after_the_user_who_started_it_has_logged_out[True-script]": "oncall-12",
    "test_a_submitted_script_has_the_room_of_its_nodes_folder[8m]": "oncall-13",
}
EXPECTED_ERRORS = {
    "test_a_node_works_after_the_user_who_started_it_has_logged_out[True-task]": "cannot keep the job's files",
}
