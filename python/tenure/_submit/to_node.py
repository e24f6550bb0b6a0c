"""The lines that an agent writes to its node. crates/node/src/agent.rs reads them."""

import json
import os
import threading

from tenure._submit.submission import Job

_writing = threading.Lock()


def write(first_word: str, text: str) -> None:
    with _writing:
        print(first_word, text, flush=True)


def report_failure(job: Job, launch: int, started: float, reason: str) -> None:
    """Has the head record a failed launch as a job, whose id starts with the submission's."""
    fields = {
        "id": int(f"{job.id}{launch:06x}", 16),
        "name": job.name,
        "user": job.user,
        "account": job.environment.get("TENURE_ACCOUNT"),
        "hostname": os.uname().nodename,
        "started_us": int(started * 1e6),
        # A path in it may have bytes that are not UTF-8.
        "reason": f"The submitted script {reason}.".encode(errors="replace").decode(),
    }
    write("failed", json.dumps(fields))
