"""Checks `num_gpus` on a machine that has an NVIDIA GPU and PyTorch. Prints one line of JSON.

python acceptance/gpu_check.py
"""

import json
import os
import subprocess
import time

import tenure


def multiply():
    import torch

    ones = torch.ones(4096, 4096, device="cuda")
    seen = tenure.get_gpu_ids(), os.environ["CUDA_VISIBLE_DEVICES"], torch.cuda.device_count()
    assert (ones @ ones)[0, 0].item() == 4096 and seen[2] == 1, seen
    return os.getpid(), seen


def used_mib():
    query = ["nvidia-smi", "--query-gpu=memory.used", "--format=csv,noheader,nounits"]
    return [int(line) for line in subprocess.check_output(query).split()]


def timed(calls, **options):
    start, task = time.perf_counter(), tenure.remote(**options)(multiply)
    results = tenure.get([task.remote() for _ in range(calls)], timeout=120)
    seconds = round(time.perf_counter() - start, 2)
    time.sleep(3)  # A retired worker takes a moment to give its memory back.
    return {"s": seconds, "workers": len(dict(results)), "saw": results[0][1], "mib_after": used_mib()}


def main():
    tenure.init(num_cpus=4, object_store_memory=1 << 30)
    figures = {"detected": tenure.cluster_resources().get("GPU"), "mib_before": used_mib()}
    assert figures["detected"], "no GPU was found"
    figures["whole"] = timed(2, num_gpus=1)
    figures["halves"] = timed(2, num_gpus=0.5)
    figures["reused"] = timed(20, num_gpus=1, max_calls=0)
    print(json.dumps(figures))
    assert figures["whole"]["workers"] == 2 and figures["reused"]["workers"] <= figures["detected"]


if __name__ == "__main__":
    main()
