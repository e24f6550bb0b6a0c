"""What tenure stores is private whatever the umask, and a group can still share it."""

import os
import stat

import pytest

from support.processes import command
from support.scenes.other_users import COLLEAGUE, OWNER, TEAM, as_another_user, make
from support.trace import eventually

pytestmark = [
    pytest.mark.trusts_local_users,
    pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user"),
]

AS_A_USER = """
    import os
    from tenure._storage.folder import Folder
    storage = Folder(f"/proc/self/fd/{{os.open({folder!r}, os.O_PATH)}}")  # The way there is closed.
    os.setgroups([{team}]), os.setgid({user}), os.setuid({user}), os.umask(0o077)
    {steps}
"""


def act(script, folder, user, steps):
    return script(AS_A_USER.format(folder=str(folder), team=TEAM, user=user, steps=steps)).succeed()


@pytest.mark.parametrize("mode", [0o2770, 0o2775, 0o770], ids=oct)
def test_users_of_one_group_share_a_folder(script, tmp_path, mode):
    shared = make(tmp_path / "shared", group=TEAM, mode=mode)
    act(script, shared, OWNER, "storage.write('run/values/first', b'mark')")
    assert not as_another_user(shared, "grep -rs mark .")
    steps = "storage.create('run/values/next', b''); print(storage.read('run/values/first')); storage.remove('run')"
    assert (act(script, shared, COLLEAGUE, steps), os.listdir(shared)) == ("b'mark'\n", [])


def test_a_user_can_read_what_roots_nodes_have_saved_in_their_run(script, tmp_path):
    own = make(tmp_path / "own", user=OWNER)
    act(script, own, 0, "storage.write('values/first', b'mark')")
    assert act(script, own, OWNER, "print(storage.read('values/first'))") == "b'mark'\n"


def open_to_others(folder):
    """Nothing below a closed folder can be reached, but a history may be copied, so its files count too."""
    paths = [*folder.glob("history/**/*"), folder / "history", *folder.glob("tmp/*"), *folder.glob("home/.*")]
    return [it for it in paths if it.lstat().st_mode & (stat.S_IRWXG | stat.S_IRWXO)]


def test_a_job_under_a_umask_of_0_leaves_nothing_open(cluster, tmp_path):
    no_umask = ["sh", "-c", 'umask 0 && exec "$@"', "sh"]
    os.environ["TENURE_ADDRESS"] = cluster.address
    cluster.head.kill()
    cluster.head.command = [*no_umask, *cluster.head.command, f"--history={tmp_path}/history"]
    cluster.head.start()
    eventually(lambda: command("status").returncode == 0, "the head")
    node = cluster.add_node(prefix=no_umask)
    cluster.wait_for_nodes()
    make(make(tmp_path / "project") / "model.py", mode=0o644, text="def price(): print('priced')")
    source = """if True:
        import model, tenure
        tenure.init(resume=True, runtime_env={"working_dir": "."})
        tenure.get(tenure.checkpoint("price", tenure.remote(model.price).remote))
        open("report.txt", "w").write("done")
        raise SystemExit(3)
    """
    job = command("submit", str(make(tmp_path / "project/risk.py", text=source))).stdout.strip()
    assert command("wait", job).returncode == 3
    for pattern in "logs/*/*", "jobs/*", "runs/*/1-*/values/*", "runs/*/submission-*/files/1/*":
        eventually(lambda pattern=pattern: list(tmp_path.glob(f"history/{pattern}")), pattern)
    assert open_to_others(tmp_path) == []
    assert {it.stat().st_mode & 0o077 for it in node.folder.glob("tenure.*")} == {0}
