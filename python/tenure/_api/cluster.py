"""What a process can ask about its cluster and its own place in it. Names and keys are Ray's."""

import json
from collections import Counter
from typing import Any, Protocol

from tenure._api import runs, session
from tenure._interpreter import worker_environment
from tenure._native import Client


def nodes() -> list[dict[str, Any]]:
    """Every node that runs tasks or once did, with `NodeID`, `Alive`, `Resources` and its address."""
    return [
        {
            "NodeID": node["id"],
            "Alive": node["alive"],
            "alive": node["alive"],
            "NodeName": node["host"],
            "NodeManagerAddress": node["host"],
            "NodeManagerHostname": node["hostname"],
            "NodeManagerPort": node["port"],
            "Resources": node["resources"] if node["alive"] else {},
        }
        for node in session.client().nodes()
    ]


def cluster_resources() -> dict[str, float]:
    """What the live nodes offer in all."""
    return _total("resources")


def available_resources() -> dict[str, float]:
    """What was not in use at each live node's last heartbeat."""
    return _total("available")


def get_gpu_ids() -> list[int] | list[str]:
    """The running task's GPUs. If its node has `CUDA_VISIBLE_DEVICES`, they are strings from that list."""
    return worker_environment.gpu_ids.copy()


def get_node_ip_address() -> str:
    """Where other machines reach this process's node. It is that node's `NodeManagerAddress`."""
    return session.client().node_host


def _total(key: str) -> dict[str, float]:
    total: Counter[str] = Counter()
    for node in session.client().nodes():
        if node["alive"]:
            total.update(node[key])
    return dict(+total)


class RunningActor(Protocol):
    id: str
    name: str | None

    def handle(self) -> Any: ...
    def was_restarted(self) -> bool: ...


running_actor: RunningActor | None = None
"""The one that this process is."""


class RuntimeContext:
    """Where this process is, and what it is running."""

    def __init__(self, client: Client) -> None:
        self._client = client

    @property
    def resumed(self) -> bool:
        """Whether this is a driver that has taken up the run of an earlier launch."""
        return runs.launch is not None and runs.launch.is_resumed

    @property
    def loaded(self) -> int:
        """How many of this launch's checkpoints have so far got a value that an earlier launch saved."""
        return 0 if runs.launch is None else runs.launch.count_loaded()

    @property
    def namespace(self) -> str | None:
        """What the job's `init` was given."""
        return session.job_namespace

    @property
    def runtime_env(self) -> dict[str, Any]:
        """The `env_vars` of the job and of the running task, if they have any."""
        variables = worker_environment.of_the_job | worker_environment.variables
        return {"env_vars": variables} if variables else {}

    def get_runtime_env_string(self) -> str:
        return json.dumps(self.runtime_env)

    @property
    def current_actor(self) -> Any:
        """A handle of the actor that asks. Like any other, it keeps the actor alive."""
        if running_actor is None:
            raise RuntimeError("current_actor is available only inside an actor.")
        return running_actor.handle()

    @property
    def was_current_actor_reconstructed(self) -> bool:
        """Whether this is an actor that has used a restart."""
        return running_actor is not None and running_actor.was_restarted()

    def get_actor_id(self) -> str | None:
        return None if running_actor is None else running_actor.id

    def get_actor_name(self) -> str | None:
        return None if running_actor is None else running_actor.name

    def get_job_id(self) -> str:
        return self._client.job_id

    def get_node_id(self) -> str:
        return self._client.node_id

    def get_worker_id(self) -> str:
        return self._client.worker_id

    def get_task_id(self) -> str | None:
        """The `hex()` of the running task's first result, or `None` outside a task."""
        return self._client.task_id

    def get_task_name(self) -> str | None:
        task = self._client.running_task()
        return None if task is None else task[1]

    def get_placement_group_id(self) -> None:
        """No task runs in a placement group."""

    def get_node_labels(self) -> dict[str, str]:
        """No node has a label."""
        return {}

    def get_accelerator_ids(self) -> dict[str, list[str]]:
        return {"GPU": [str(gpu) for gpu in get_gpu_ids()]}

    def get_assigned_resources(self) -> dict[str, float]:
        task = self._client.running_task()
        return {} if task is None else task[2]


def get_runtime_context() -> RuntimeContext:
    """Where this process is, and what it is running."""
    return RuntimeContext(session.client())
