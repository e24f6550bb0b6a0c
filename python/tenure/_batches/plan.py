"""What a part's task is told, and the one place where such a task is submitted.

Its own arguments are built-in values and handles, since each class among them doubles the cost of a call.
"""

import marshal
from collections.abc import Sequence
from typing import Any, Literal, NamedTuple

from tenure._api.options import Options
from tenure._batches.harness import Harness
from tenure._batches.parts import Part
from tenure._native import Client, Code, ObjectRef, Template

Source = Literal["items", "pickled items", "one value", "in the harness"] | int
"""What one of the task's arguments is: a sequence, its pickle, a value that all the items share, the place of
its only item in `Fixed.columns`, or a part of another batch. For the last, this is the position in that part
of the first item."""


class Fixed(NamedTuple):
    """What all the parts of a batch are given. It is stored once, as the settings of their harness."""

    keywords: dict[str, Any]
    """The handles among these are also the task's inputs."""
    definitions: list[object]
    """The items' classes as they are at the call, since the items may have been stored for an earlier one."""
    code: ObjectRef[Code] | None
    """The caller's own pickle of the function, for a part's children. `None` if each item is a part."""
    options: Options
    columns: dict[int, list[Any]]
    """By position, the items that had to be pickled with the keywords (`together`)."""
    may_split: bool = False

    def inputs(self) -> dict[str, ObjectRef[Any]]:
        return {key: it for key, it in self.keywords.items() if type(it) is ObjectRef}


Handles = tuple[ObjectRef[Harness], dict[int, ObjectRef[Any]]]
"""The handles among a task's positional arguments, for loading them again or passing them on."""


class Submitter(NamedTuple):
    """The caller's state was checked when the template was taken, and the template has it as it was then."""

    client: Client
    template: Template
    harness: ObjectRef[Harness]
    inputs: dict[str, ObjectRef[Any]]

    def submit(
        self, items: range, columns: Sequence[tuple[Source, Any]], first: int | None, seed: int | None = None
    ) -> ObjectRef[Part]:
        """The range is among the arguments, so a rebuild covers the same items.

        A child is given the columns of its whole part, and `first` is the index at which those begin.
        It also has the `seed` of that part's random numbers.
        """
        sources, arguments = zip(*columns, strict=True)
        by_position = {at: it for at, it in enumerate(arguments) if type(it) is ObjectRef}
        # A part of one item has no use for them. Its item's exception is its task's own.
        handles: Handles | None = None if first is None and len(items) == 1 else (self.harness, by_position)
        order = items.start, items.stop, items.start if first is None else first, sources, seed
        args = self.harness, marshal.dumps(order, 0), handles, *arguments
        part: ObjectRef[Part] = self.client.submit(self.template, args, self.inputs, lambda: True)
        return part
