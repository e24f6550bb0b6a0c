"""The values of `scheduling_strategy` that are more than a word."""

import dataclasses
import re


@dataclasses.dataclass(frozen=True)
class NodeAffinitySchedulingStrategy:
    """Runs a task on one node, and waits for room there however busy it is.

    Attributes:
        node_id: A `NodeID` from `nodes()`, or what `get_runtime_context().get_node_id()` returns.
        soft: If that node has gone or can never fit the task, whether it runs elsewhere. Otherwise it fails
            with `TaskUnschedulableError`.
    """

    node_id: str
    soft: bool

    def __post_init__(self) -> None:
        if not isinstance(self.node_id, str) or not re.fullmatch("[0-9a-fA-F]{16}", self.node_id):
            raise ValueError(
                f"node_id must be a NodeID from nodes(), of 16 hex digits, not {self.node_id!r}."
            )
