"""A short job for `tenure submit`. It draws one checkpoint, works for some seconds, and exits as told."""

import secrets
import sys
import time

from record import log, scratch

import tenure

if __name__ == "__main__":
    key, status, seconds = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
    tenure.init(resume=True)
    value = tenure.get(tenure.checkpoint("draw", tenure.remote(secrets.token_hex).remote))
    for _ in range(2 * seconds):
        log("errand", key=key, value=value, is_saved=any(scratch(f"errands/{key}").glob("*/index/[0-9]*")))
        time.sleep(0.5)
    log("errand_ends", key=key, status=status)
    sys.exit(status)
