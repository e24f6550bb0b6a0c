"""Nodes that are restarted with other folders or another build."""

from cluster import Machine

from support.clusters import members
from support.sites import UNSHARE
from support.trace import eventually


def live_nodes(cluster) -> list[dict]:
    return [it for it in members(cluster.address) if it["alive"] and not it["has_driver"]]


def is_listed(cluster, node: Machine) -> bool:
    return node.process.pid in [it["pid"] for it in live_nodes(cluster)]


def restart_with(cluster, node: Machine, *, prefix=(), **flags: object) -> None:
    """Gives the node other values for these flags, or wraps its command."""
    eventually(lambda: is_listed(cluster, node), "the node to join")
    node.kill()
    options = {name.replace("_", "-"): value for name, value in flags.items()}
    kept = [word for word in node.command if word.removeprefix("--").partition("=")[0] not in options]
    node.command = [*prefix, *kept, *(f"--{name}={value}" for name, value in options.items())]
    node.start()
    eventually(lambda: is_listed(cluster, node), "the node to join again")


USES_A_FEATURE_LATE = """
    import os, time, tenure

    def fail():
        raise KeyError("EUR")

    def error():
        try:
            tenure.get(tenure.remote(fail).remote())
        except KeyError as error:
            return error.args[0]

    def executor():
        with tenure.Executor(1) as pool:
            return pool.submit(str.upper, "eur").result()

    tenure.init()
    tenure.get(tenure.remote(abs).remote(-1))
    print("paused")
    while not os.path.exists(os.environ["GATE"]):
        time.sleep(0.02)
    try:
        print(globals()[os.environ["FEATURE"]]())
    except Exception as error:
        print(repr(error))
"""


def restart_on(site, node, mounts: dict[object, str], **flags: object) -> None:
    """Each of these folders gets a file system of its own, with those options."""
    steps = [f"mount -t tmpfs -o {options},mode=700 none {folder}" for folder, options in mounts.items()]
    prefix = [*UNSHARE, "--mount", "sh", "-c", " && ".join([*steps, 'exec "$@"']), "sh"]
    restart_with(site.cluster, node, prefix=prefix, **flags)
