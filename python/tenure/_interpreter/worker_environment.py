"""The variables and GPUs that set this worker apart from others of its job. A driver has neither."""

import os

_VISIBLE = "CUDA_VISIBLE_DEVICES"

variables: dict[str, str] = {}
"""The `env_vars` of its tasks, as they were given. The tasks that those submit inherit them."""

of_the_job: dict[str, str] = {}
"""The `env_vars` that the job's `init` was given. A driver has these too."""

gpu_ids: list[int] | list[str] = []


def enter(own_variables: dict[str, str], gpus: list[int]) -> None:
    """`gpus` are positions among those that the node was allowed. The variables have been set already."""
    global gpu_ids
    variables.update(own_variables)
    if gpus:
        allowed = os.environ.get(_VISIBLE)
        gpu_ids = gpus if allowed is None else [allowed.split(",")[gpu].strip() for gpu in gpus]
        os.environ[_VISIBLE] = ",".join(map(str, gpu_ids))


def settable(wanted: dict[str, str], gpus: list[int]) -> dict[str, str]:
    """A task that has asked for GPUs cannot choose others, which other tasks may have."""
    return {name: value for name, value in wanted.items() if not (gpus and name == _VISIBLE)}


def names() -> list[str]:
    """The variables whose values in a task's caller must not replace this worker's."""
    return [*variables, _VISIBLE] if gpu_ids else [*variables]
