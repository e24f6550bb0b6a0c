"""What an import may find out from the driver, and which the driver may change after a call.

**A call carries these**, and has workers that have imported no other version. So a
rebuild imports what its first run did. A pool's worker lasts through such changes, and asks for the latest.

Whether a module is local is settled when a worker first asks. If it was not, and the driver has it later,
it is *late*: only the calls made after that can import it.
"""

import json
import sys
from collections.abc import Callable
from typing import NamedTuple

from tenure._native import Client, Signs

KEY = "pins"
LISTED_PREFIX = "first/"
"""With a module's name. The answer is empty for good, unless the driver offers one before it is asked."""
MISSED_KEY = "missed"
"""Some of the names whose answers are empty. It spares each worker the questions."""


class Pins(NamedTuple):
    late_names: tuple[str, ...] = ()
    changed_data: tuple[str, ...] = ()
    """See `package_data`. Unlike the late names, these need no workers of their own."""
    reloaded: tuple[str, ...] = ()
    """The modules of which the driver runs other code than it has sent. A task that has one is refused."""
    versions: tuple[str, ...] = ()
    """For each package that the driver has reloaded, the key of its latest source."""

    def key_of(self, package: str) -> str:
        first = f"module/{package}"
        return next((it for it in self.versions if it.startswith(f"{first}/")), first)

    def encode(self) -> bytes:
        return json.dumps(self).encode()


_current = Pins()
_driver: Client | None = None
_asked_in: str | None = None

fetched: dict[str, str] = {}
"""In a worker, the key of the source that it has for each package."""
fetch_again: Callable[[str], object] = len


def enter(pins: Pins) -> None:
    """The driver's calls carry these from now on, or this worker's task has brought them."""
    global _current
    _current = pins


def enter_versions(versions: tuple[str, ...]) -> None:
    """A call has brought these. A worker may have fetched a package before it had any call."""
    enter(_current._replace(versions=versions))
    for package in [it for it in outdated() if it not in sys.modules]:
        fetch_again(package)


def outdated() -> list[str]:
    """The packages of which this worker has another version than its call is to run."""
    return [name for name, key in fetched.items() if key != _current.key_of(name)]


def follow_driver(client: Client) -> None:
    global _driver
    _driver = client


def note_signs(signs: Signs) -> None:
    signs.add_variables(globals(), "_driver")
    signs.add_variables(globals(), "_current") if _driver is None else signs.add_call(now(), now)


def known() -> Pins:
    """Unlike `now`, it never asks the driver."""
    return _current


def now() -> Pins:
    """The driver offers them before it submits a call that needs them, so once a task is often enough."""
    global _asked_in
    if _driver and _driver.is_open and ((task := _driver.running_task()) is None or task[0] != _asked_in):
        enter(Pins(*map(tuple, json.loads(_driver.want(KEY))))._replace(versions=_current.versions))
        _asked_in = task and task[0]
    return _current
