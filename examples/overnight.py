"""A job that survives its driver. Kill it at any moment and start it again, and it skips what was saved.

python examples/overnight.py /tmp/tonight
"""

import random
import sys
import time

import tenure

SCENARIOS, DAYS = 40, 10


@tenure.remote
def volatility() -> float:
    return 0.02


@tenure.remote
def advance(value: float, volatility: float, scenario: int, day: int) -> float:
    time.sleep(0.1)  # It stands for a model.
    return value * (1 + random.Random(scenario * DAYS + day).gauss(0, volatility))


def main() -> None:
    tenure.init("local", num_cpus=4, resume=sys.argv[1])
    market = tenure.checkpoint("market", volatility.remote)
    loaded_before = tenure.get_runtime_context().loaded

    def follow(scenario: int) -> tenure.ObjectRef[float]:
        value = tenure.put(100.0)
        for day in range(DAYS):
            value = advance.remote(value, market, scenario, day)
        return value

    finals = [tenure.checkpoint(f"final/{it}", follow, it) for it in range(SCENARIOS)]
    skipped = tenure.get_runtime_context().loaded - loaded_before
    print(f"Skipped {skipped} of {SCENARIOS} scenarios.", flush=True)
    print(f"The worst loss is {100 - min(tenure.get(finals)):.2f}.")
    tenure.finish_run()


if __name__ == "__main__":
    main()
