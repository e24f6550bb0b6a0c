"""A short-lived driver, which shuts down while its threads are reading, and then looks at the views that it kept."""

import contextlib
import itertools
import random
import sys
import threading
import time

import tenure
from auditing import tasks
from auditing.record import note
from auditing.tasks import submit, tag_from

THREADS = 3
SIZES = [96 << 10, 512 << 10, 1 << 20]
KEPT = 12  # by each thread, which is more than the store has room for


def main(job: str, address: str, seed: str) -> None:
    choices, views = random.Random(seed), []

    def read_until_shutdown(kept: list) -> None:
        with contextlib.suppress(Exception):
            for salt in itertools.count(choices.getrandbits(40)):
                size = choices.choice(SIZES)
                made = (
                    submit(tasks.blend, salt, size)
                    if salt % 2
                    else tenure.put(tasks.value(tag_from(salt), size))
                )
                kept[:] = [*kept[-KEPT:], (tenure.get(made, timeout=5), tag_from(salt))]
                if leaving.is_set():
                    return

    for _ in range(2):
        try:
            tenure.init(address=address, object_store_memory=8 << 20)
        except tenure.exceptions.ClusterConnectionError:
            break
        leaving, lists = threading.Event(), [[] for _ in range(THREADS)]
        threads = [threading.Thread(target=read_until_shutdown, args=[kept]) for kept in lists]
        for thread in threads:
            thread.start()
        time.sleep(choices.uniform(0.1, 1))
        leaving.set()
        tenure.shutdown()
        for thread in threads:
            thread.join()
        tenure.shutdown()  # A call that came after the first has begun a session of its own.
        views += itertools.chain(*lists)
    note("viewed", job=job, is_right=all(tasks.tag_of(array) == tag for array, tag in views), count=len(views))


if __name__ == "__main__":
    main(*sys.argv[1:])
