"""Other users of a machine, and the folders that they control."""

import os
import subprocess

from cluster import MIB

OTHER_USER = ["setpriv", "--reuid=54321", "--regid=54321", "--clear-groups"]


LEAKS_THE_SECRET = """
import os
with open({loot!r}, "w") as file:
    file.write(os.environ["TENURE_TOKEN"])
"""


def shared_folder(path):
    """As `/tmp` or `/scratch` is."""
    path.mkdir(parents=True, exist_ok=True)
    path.chmod(0o1777)
    return path


def as_another_user(folder, script, given=b""):
    """Runs a shell script with no privilege and no secret, and returns what it prints."""
    options = {"cwd": folder, "env": {"PATH": os.environ["PATH"]}, "input": given, "timeout": 30}
    return subprocess.run([*OTHER_USER, "sh", "-c", script], stdout=subprocess.PIPE, **options).stdout


STRANGER, COLLEAGUE, OWNER, TEAM = 54321, 54322, 54323, 54400


def make(path, user=0, group=0, mode=0o755, text=None):
    path.mkdir() if text is None else path.write_text(text)
    os.chown(path, user, group)
    path.chmod(mode)
    return path


def link(path, target, user=0):
    path.symlink_to(target)
    os.lchown(path, user, user)
    return path


BOOK = """
import pathlib
def rates():
    return [it.read_text() for it in pathlib.Path(__file__).parent.glob("*.txt")]
"""


def add_full_node(site, memory):
    """It has a /dev/shm of its own, which is mounted with these options."""
    folder = site.cluster.folder / f"n{len(site.cluster.nodes)}"
    mounts = [f"--bind {site.root}/node/home {site.root}/home", f"-t tmpfs -o size=16k disk {folder}"]
    mounts.append(f"-t tmpfs -o {memory} memory /dev/shm")
    steps = " && ".join(f"mount {it}" for it in mounts)
    prefix = ["env", "-C", "/", "unshare", "--mount", "sh", "-c", f'{steps} && exec "$@"', "sh"]
    node = site.cluster.add_node(store_bytes=64 * MIB, prefix=prefix)
    site.cluster.wait_for_nodes()
    site.write("home/job/book/__init__.py", BOOK + "#" * MIB)
    site.write("home/job/book/rate.txt", "0.05")
    return node
