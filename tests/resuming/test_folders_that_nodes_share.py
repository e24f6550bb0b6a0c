"""A launch does not go on in a folder that its nodes cannot use, or that is not the run's."""

import pytest
from cluster import program

from support.scenes.nights import REFUSED, answer
from support.scenes.operators import office as office
from support.scenes.other_users import shared_folder
from support.trace import eventually

OPEN_CASES = {
    "test_a_machine_that_knows_nothing_of_an_absent_mount_does_not_start_afresh": "resume-31",
    "test_a_link_may_be_pointed_at_a_new_folder_while_its_last_run_is_open": "pinned-12",
}


def launch_beside(office, prefix, run, is_late):
    """Returns the error of a driver whose only node starts with that prefix."""

    def start_node():
        flags = f"--host={office.host}", "--cpus=1", "--store-memory=64MiB"
        node = office.start("node", *prefix, program("tenure"), "node", *flags)
        eventually(lambda: node.check_running() or "joined the cluster" in node.log.read_text(), "the node")

    office.head()
    if not is_late:
        start_node()
    job = office.run(f"""
        tenure.init(resume="{run}")
        print("begun", flush=True)
        tenure.get(tenure.checkpoint("first", tenure.remote(lambda: 3).remote))
        tenure.get(tenure.remote(lambda: time.sleep(30)).remote())
    """)
    if is_late:
        eventually(lambda: "begun" in job.stdout, "the driver")
        start_node()
    assert job.exit_code() == 1
    return job.stderr


@pytest.mark.privileged
@pytest.mark.trusts_local_users
def test_a_launch_stops_if_nodes_that_join_later_may_not_write_to_its_run(office):
    shared = shared_folder(office.root / "shared")
    prefix = [
        "env", f"TMPDIR={shared}", f"HOME={shared}", "setpriv", "--reuid=65534", "--regid=65534",
        "--clear-groups", "--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search",
    ]  # fmt: skip
    assert "The nodes run as user 65534" in launch_beside(office, prefix, f"{shared}/run", is_late=True)


@pytest.mark.privileged
@pytest.mark.parametrize("is_late", [False, True], ids=["at_init", "later"])
def test_a_launch_does_not_start_afresh_if_only_its_nodes_have_the_run(office, is_late):
    server, mount = office.root / "server", office.root / "shared"
    mount.mkdir()
    office.run(f"tenure.init('local', num_cpus=1, resume='{server}/run')").succeed()
    prefix = ["unshare", "--mount", "sh", "-c", f'mount --bind {server} {mount} && exec "$@"', "sh"]
    assert "is not the same folder" in launch_beside(office, prefix, mount / "run", is_late)


def test_a_machine_that_knows_nothing_of_an_absent_mount_does_not_start_afresh(night, tmp_path):
    night.address = f"{tmp_path}/shared/run"
    night.write("init()\nprint(tenure.get_runtime_context().resumed)")
    night.succeed()
    (tmp_path / "shared").rename(tmp_path / "server")
    (tmp_path / "shared").mkdir()
    assert answer(night, XDG_STATE_HOME=f"{tmp_path}/another-machine") in ("True", REFUSED)


def test_a_link_may_be_pointed_at_a_new_folder_while_its_last_run_is_open(night, tmp_path):
    night.write("init()\nprint(tenure.get_runtime_context().resumed)")
    for day in "monday", "tuesday":
        (tmp_path / day).mkdir()
        (tmp_path / "tonight").unlink(missing_ok=True)
        (tmp_path / "tonight").symlink_to(day)
        assert answer(night, RUN=f"{tmp_path}/tonight/run", XDG_STATE_HOME=f"{tmp_path}/state") == "False"
