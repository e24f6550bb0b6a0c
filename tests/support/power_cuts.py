"""The acceptance suite's scenarios, with a driver on a machine of its own. They run in its sandbox."""

import pickle
from collections.abc import Callable

from harness import puppet
from harness.calls import OWNER_LOST, pickled, read
from harness.stage import Stage
from scenarios.common import Result, require_reclaimed
from scenarios.owners import create_in_driver, require_owner_lost
from scenarios.reclaim import Stores, make_batch, own_batch

from support import OWNER_LOST_LIMIT_S
from support.tasks import get, lend
from support.trace import eventually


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


def it_is_killed() -> str:
    """Its machine lives on and closes its connections, so it has no grace period."""
    stores = Stores(Stage(seed=0, networked=True))
    driver, _ = add_driver(stores.stage)
    driver.call(own_batch, stores.home.pin, stores.other.pin)
    stores.require_batch("while held")
    driver.kill()
    eventually(lambda: stores.stage.cluster.usage().store_objects == 0, "empty stores", within_s=5)
    return ""


def its_cluster_is_killed() -> str:
    """The driver hears nobody, but the head's machine has shown that the head died."""
    stage = Stage(seed=0, networked=True)
    node, (driver, _) = stage.add_node(), add_driver(stage)
    driver.call(borrow_from_worker)
    stage.cluster.head.kill()
    stage.kill_silently(node)
    assert driver.call(read_borrowed) == OWNER_LOST
    return ""


def borrow_from_worker() -> None:
    _, puppet.held["borrowed"] = get(lend.remote())


def read_borrowed() -> str:
    return read(puppet.held["borrowed"], OWNER_LOST_LIMIT_S)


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
