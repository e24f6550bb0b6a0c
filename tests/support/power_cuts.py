"""The acceptance suite's scenarios, with a driver whose machine loses power. They run in its sandbox."""

import pickle
from collections.abc import Callable

from harness import puppet
from harness.calls import pickled
from harness.stage import Stage
from scenarios.common import Result, require_reclaimed
from scenarios.owners import create_in_driver, require_owner_lost
from scenarios.reclaim import Stores, make_batch, own_batch


def add_driver(stage: Stage) -> tuple[puppet.Driver, Callable[[], None]]:
    """A driver on a machine of its own, and what kills it with no packet to say so."""
    host = stage.network.add_host()
    driver = puppet.Driver("driver", host.prefix)
    driver.call(puppet.connect, stage.cluster.address, host.address)

    def cut_power() -> None:
        stage.network.unplug(host)
        driver.kill()

    return driver, cut_power


def its_borrowers_are_told() -> str:
    stage = Stage(seed=0, networked=True)
    node, (driver, cut_power) = stage.add_node(cpus=3), add_driver(stage)
    names = driver.call(create_in_driver, node.pin)
    results = {name: Result(pickle.loads(data), expected) for name, (data, expected) in names.items()}
    return require_owner_lost(results, node, cut_power)


def its_results_leave_memory() -> str:
    stores = Stores(Stage(seed=0, networked=True))
    driver, cut_power = add_driver(stores.stage)
    driver.call(own_batch, stores.home.pin, stores.other.pin)
    stores.require_batch("while held")
    cut_power()
    return require_reclaimed(stores.stage, stores.baseline)


def borrow(names: list[bytes]) -> None:
    puppet.held["borrowed"] = list(map(pickle.loads, names))


def what_it_borrowed_is_freed() -> str:
    stores = Stores(Stage(seed=0, networked=True))
    driver, cut_power = add_driver(stores.stage)
    batch = make_batch("result", stores.home.pin)
    driver.call(borrow, [pickled(result.handle) for result in batch])
    del batch
    stores.require_batch("while borrowed")
    cut_power()
    return stores.require_empty()
