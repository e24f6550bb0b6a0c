"""A task's options, and the checks that turn a mistake in them into an error at the call."""

import math
from collections.abc import Callable, Mapping, Sequence
from numbers import Integral, Real
from typing import Any, Literal, NamedTuple, TypedDict

from tenure._api.strategies import NodeAffinitySchedulingStrategy
from tenure._code.runtime_env import check_env_vars
from tenure._interpreter import unsupported, worker_environment

STREAMING = -1
"""The `num_returns` of a generator."""

_MOST_CPUS = 2**16
_LONGEST_NAME_BYTES = 1024
_LONGEST_TIMEOUT_S = 49 * 24 * 3600


class TaskOptions(TypedDict, total=False):
    """What `remote` and `options` accept, besides `num_returns`. `None` stands for the default."""

    num_cpus: float | None
    num_gpus: float | None
    memory: float | None
    resources: Mapping[str, float] | None
    name: str | None
    max_retries: int | None
    retry_exceptions: bool | Sequence[type[BaseException]] | None
    scheduling_strategy: Literal["DEFAULT", "SPREAD"] | NodeAffinitySchedulingStrategy | None
    verify: bool | None
    keep: bool | None
    hand_over: bool | None
    backup: bool | None
    timeout: float | None
    backpressure: int | None
    max_calls: int | None
    runtime_env: Mapping[str, Mapping[str, str]] | None


class ActorOptions(TypedDict, total=False):
    """What `remote` accepts for a class."""

    num_cpus: float | None
    num_gpus: float | None
    memory: float | None
    resources: Mapping[str, float] | None
    runtime_env: Mapping[str, object] | None
    scheduling_strategy: object
    max_restarts: int | None
    max_task_retries: int | None
    max_concurrency: int | None
    name: str | None
    namespace: str | None
    get_if_exists: bool | None


class Options(NamedTuple):
    """Options that have been checked, in a form that can be hashed."""

    num_returns: int = 1
    num_cpus: float = 1.0
    num_gpus: float = 0.0
    memory: float = 0.0
    resources: tuple[tuple[str, float], ...] = ()
    name: str | None = None
    max_retries: int = 3
    retry_exceptions: tuple[type[BaseException], ...] = ()
    scheduling_strategy: str | NodeAffinitySchedulingStrategy = "DEFAULT"
    verify: bool = True
    keep: bool | None = None
    hand_over: bool | None = None
    backup: bool | None = None
    timeout: float | None = None
    backpressure: int | None = None
    max_calls: int | None = None
    runtime_env: tuple[tuple[str, str], ...] = ()
    """Its `env_vars`."""
    role: Literal["task", "actor", "named actor"] = "task"
    """Only the package itself sets this."""

    @property
    def is_spread(self) -> bool:
        return self.scheduling_strategy == "SPREAD"

    @property
    def node_affinity(self) -> tuple[int, bool] | None:
        strategy = self.scheduling_strategy
        return None if isinstance(strategy, str) else (int(strategy.node_id, 16), bool(strategy.soft))

    @property
    def calls_per_worker(self) -> int:
        """0 is no limit. Libraries keep their memory on a GPU until their process exits."""
        return int(self.num_gpus > 0) if self.max_calls is None else self.max_calls

    @property
    def variables(self) -> dict[str, str]:
        return worker_environment.variables | dict(self.runtime_env)

    @property
    def group(self) -> tuple[int, bool] | None:
        """The id of the workers that run it, and whether they keep state. See `GroupedOptions`."""
        return None

    @property
    def home(self) -> int | None:
        """The node that it waits for, as long as that lives."""
        return None

    @property
    def has_sole_worker(self) -> bool:
        """Whether its group has only one worker, whose state later calls need."""
        return False

    @property
    def deferred_from(self) -> int | None:
        """From this argument on, a handle arrives as a function that loads its value."""
        return None

    def updated(self, changes: Mapping[str, object]) -> "Options":
        checked = {}
        for option, value in with_own_names(changes).items():
            if option not in _CHECKS:
                why = unsupported.OPTIONS.get(option) or f"The options are: {', '.join(_CHECKS)}."
                raise ValueError(f"Unknown option {option!r}. {why}")
            checked[option] = (
                self._field_defaults[option] if value is None else _CHECKS[option](option, value)
            )
        return self._replace(**checked)


def with_own_names(options: Mapping[str, object]) -> Mapping[str, object]:
    """Ray has another name for `backpressure`, and there -1 means none."""
    if (rays := "_generator_backpressure_num_objects") not in options:
        return options
    others = {name: value for name, value in options.items() if name != rays}
    return {"backpressure": None if options[rays] == -1 else options[rays], **others}


def check_amount(option: str, value: object) -> float:
    if isinstance(value, bool) or not isinstance(value, Real):
        raise TypeError(f"{option} must be a number, not {value!r}.")
    amount = float(value)
    if not 0 <= amount < math.inf:
        raise ValueError(f"{option} must be finite and at least 0, not {value!r}.")
    return amount


def _cpus(option: str, value: object) -> float:
    if (amount := check_amount(option, value)) > _MOST_CPUS:
        raise ValueError(f"{option} must be at most {_MOST_CPUS}, which no node can exceed, not {value!r}.")
    return amount


def _gpus(option: str, value: object) -> float:
    if (amount := check_amount(option, value)) > 1 and not amount.is_integer():
        raise ValueError(f"{option} must be a whole number, or a fraction of one GPU, not {value!r}.")
    return amount


def _runtime_env(option: str, value: object) -> tuple[tuple[str, str], ...]:
    if not isinstance(value, Mapping):
        raise TypeError(f"{option} must be a dict, not {value!r}.")
    for field in value.keys() - {"env_vars"}:
        raise ValueError(f"{option} may have only 'env_vars' here. Give {field!r} to tenure.init().")
    return tuple(sorted(check_env_vars(value.get("env_vars") or {}).items()))


def check_resources(option: str, value: object) -> tuple[tuple[str, float], ...]:
    if not isinstance(value, Mapping) or not all(isinstance(name, str) for name in value):
        raise TypeError(f"{option} must be a dict from names to amounts, not {value!r}.")
    for name, own_option in (("CPU", "num_cpus"), ("memory", "memory")):
        if name in value:
            raise ValueError(f"{option} may not name {name!r}. Use the {own_option} option.")
    return tuple(
        sorted((name, check_amount(f"{option}[{name!r}]", amount)) for name, amount in value.items())
    )


def whole_number(least: int, most: int) -> Callable[[str, object], int]:
    def check(option: str, value: object) -> int:
        if isinstance(value, bool) or not isinstance(value, Integral):
            raise TypeError(f"{option} must be a whole number, not {value!r}.")
        if not least <= int(value) <= most:
            raise ValueError(f"{option} must be from {least} to {most}, not {value!r}.")
        return int(value)

    return check


def check_name(option: str, value: object) -> str:
    """That of an actor, or of a namespace."""
    if not isinstance(value, str):
        raise TypeError(f"{option} must be a str, not {value!r}.")
    if not 0 < len(value.encode()) <= _LONGEST_NAME_BYTES:
        raise ValueError(f"{option} must have from 1 to {_LONGEST_NAME_BYTES} bytes, not {value!r:.80}.")
    return value


def _instance_of(kind: type) -> Callable[[str, object], object]:
    def check(option: str, value: object) -> object:
        if not isinstance(value, kind):
            raise TypeError(f"{option} must be a {kind.__name__}, not {value!r}.")
        return value

    return check


def _exception_classes(option: str, value: object) -> tuple[type[BaseException], ...]:
    if isinstance(value, bool):
        return (Exception,) if value else ()
    if isinstance(value, list | tuple) and all(
        isinstance(kind, type) and issubclass(kind, BaseException) for kind in value
    ):
        return tuple(value)
    raise TypeError(f"{option} must be True, False or a list of exception classes, not {value!r}.")


def _num_returns(option: str, value: object) -> int:
    if value == "dynamic":
        raise ValueError(f"{option} cannot be {value!r}: {unsupported.DYNAMIC}")
    return STREAMING if value == "streaming" else whole_number(0, 1_000_000)(option, value)


def _time_limit(option: str, value: object) -> float | None:
    if value == math.inf:
        return None
    seconds = check_amount(option, value)
    if not 0 < seconds <= _LONGEST_TIMEOUT_S:
        raise ValueError(f"{option} must be over 0 and at most {_LONGEST_TIMEOUT_S} seconds, not {value!r}.")
    return seconds


def _strategy(option: str, value: object) -> object:
    if value not in ("DEFAULT", "SPREAD") and not isinstance(value, NodeAffinitySchedulingStrategy):
        raise ValueError(
            f'{option} must be "DEFAULT" or "SPREAD", or a NodeAffinitySchedulingStrategy, not {value!r}. '
            + unsupported.GROUPS
        )
    return value


_CHECKS: dict[str, Callable[[str, object], Any]] = {
    "num_returns": _num_returns,
    "num_cpus": _cpus,
    "num_gpus": _gpus,
    "memory": check_amount,
    "resources": check_resources,
    "name": _instance_of(str),
    "max_retries": whole_number(-1, 2**32 - 1),  # -1 is no limit
    "retry_exceptions": _exception_classes,
    "scheduling_strategy": _strategy,
    "verify": _instance_of(bool),
    "keep": _instance_of(bool),
    "hand_over": _instance_of(bool),
    "backup": _instance_of(bool),
    "timeout": _time_limit,
    "backpressure": whole_number(1, 2**32 - 1),
    "max_calls": whole_number(0, 2**32 - 1),
    "runtime_env": _runtime_env,
}


class GroupedOptions(Options):
    """Those of a call that needs workers of its own."""

    group: tuple[int, bool] | None = None
