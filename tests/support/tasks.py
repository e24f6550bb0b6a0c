"""Tasks that many tests share."""

import hashlib
import os

import numpy as np

import tenure
from support import MIB, PATIENCE_S
from support.trace import Trace, this_node


def get(handles):
    """A read that fails the test rather than hanging it."""
    return tenure.get(handles, timeout=PATIENCE_S)


def finish(*handles) -> None:
    """Wait until the results exist, without bringing a copy here."""
    _, rest = tenure.wait(list(handles), num_returns=len(handles), timeout=PATIENCE_S, fetch_local=False)
    assert not rest


def noise(seed: int, size: int = MIB) -> np.ndarray:
    """Incompressible bytes, by default far too many to ride in a message."""
    return np.random.PCG64(seed).random_raw(size // 8).view(np.uint8)


def digest(value) -> str:
    return hashlib.sha256(value).hexdigest()


echo = tenure.remote(lambda value=None: value)
add = tenure.remote(lambda a, b: a + b)
where = tenure.remote(this_node)
process_id = tenure.remote(lambda: os.getpid())
digest_of = tenure.remote(digest)


@tenure.remote
def make(trace: Trace, seed: int, size: int = MIB) -> np.ndarray:
    trace.note("make")
    return noise(seed, size)


@tenure.remote
def gated(trace: Trace, gate: str, value=None):
    trace.stop_at(gate)
    return value


@tenure.remote
def fail(error: BaseException):
    raise error


@tenure.remote
def lend(seed: int = 0, size: int = MIB) -> tuple[int, tenure.ObjectRef]:
    """Makes its worker the owner of a handle, and returns both."""
    return os.getpid(), tenure.put(noise(seed, size))


def is_readable(handle) -> bool:
    try:
        return get(handle) is not None
    except tenure.exceptions.OwnerLostError:
        return False
