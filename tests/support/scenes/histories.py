"""A head that keeps a history, and short jobs to fill it."""

from support.looking import ask
from support.processes import command
from support.trace import eventually

NIGHTLY = """
import os, sys, time, tenure
tenure.init(name="nightly", log_to_driver=False)
price = tenure.remote(lambda trade: print("trade", trade)).options(name="price")
for trade in range(3):
    tenure.get(price.remote(trade))
print(tenure.get_runtime_context().get_job_id())
"""


def keep_history(cluster, address, *flags: str) -> None:
    """Kills the head, and starts it again with this history."""
    head = cluster.head
    head.kill()
    head.command = [
        *(it for it in head.command if "--history" not in str(it)),
        f"--history={address}",
        *flags,
    ]
    head.start()
    eventually(lambda: command("status", f"--address={cluster.address}").returncode == 0, "the head")


def run_job(cluster, script, ending: str = "") -> str:
    """Runs a job called nightly to its end, and returns its id."""
    driver = script(NIGHTLY + ending, TENURE_ADDRESS=cluster.address)
    driver.exit_code()
    return driver.stdout.strip()


def past_job(cluster, job: str) -> dict:
    return eventually(lambda: ask(cluster, "jobs", "--past", f"--job={job}")["jobs"], "the job's end")[0]
