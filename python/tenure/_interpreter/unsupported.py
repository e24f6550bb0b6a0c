"""What Ray has and tenure does not, each with what to do instead. Using one gets an error that says so."""

DYNAMIC = (
    "tenure has only streaming generators. Leave num_returns out, and iterate over what the call returns."
)
DETACHED = "An actor ends with the process that created it. Create it in a driver that stays."
_OF_ACTORS = "That is an option of an actor's class."
_ONE_GROUP = "An actor has one limit for all its methods, max_concurrency. Use a semaphore."
CLIENT = "tenure has no ray:// client. Any machine that can reach the nodes can be a driver: use host:port."
_GPU_KINDS = "tenure does not tell kinds of GPU apart. Give nodes named resources, and ask for those."
GROUPS = "tenure has no placement groups or labels. Give nodes named resources, and ask for those."
GRAPHS = "tenure has no lazy graphs. Pass handles from call to call, or use tenure.dask."
_LIBRARY = "tenure runs tasks, and has none of Ray's libraries. See tenure.dask and the joblib backend."
_PACKAGES = "tenure installs only Python packages. List them in runtime_env['uv']."


def _each(why: str, names: str) -> dict[str, str]:
    return dict.fromkeys(names.split(), why)


ATTRIBUTES = {
    "DynamicObjectRefGenerator": DYNAMIC,
    "util.placement_group": GROUPS,
    **_each(GRAPHS, "dag workflow"),
    **_each(_LIBRARY, "air autoscaler data experimental job_submission rllib serve train tune"),
}

OPTIONS = {
    "accelerator_type": _GPU_KINDS,
    **_each(_OF_ACTORS, "get_if_exists lifetime max_concurrency max_restarts max_task_retries namespace"),
    **_each(_ONE_GROUP, "concurrency_group concurrency_groups"),
    "max_pending_calls": "tenure does not limit an actor's pending calls. Limit them with wait().",
    "allow_out_of_order_execution": "In tenure each caller's calls always start in order.",
    **_each(GROUPS, "label_selector placement_group placement_group_bundle_index"),
    "placement_group_capture_child_tasks": GROUPS,
    "max_tasks_per_child": "Use max_calls, which counts the tasks of one function.",
}

INIT_OPTIONS = _each(GROUPS, "labels")

RUNTIME_ENV_FIELDS = _each(_PACKAGES, "conda container image_uri py_executable")
