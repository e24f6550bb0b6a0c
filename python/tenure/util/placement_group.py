"""tenure has no placement groups. Ray's names are here so that using one gets an error with a remedy."""

from typing import NoReturn

from tenure._interpreter import unsupported


def placement_group(*args: object, **kwargs: object) -> NoReturn:
    raise NotImplementedError(unsupported.GROUPS)


get_placement_group = placement_group_table = remove_placement_group = placement_group
