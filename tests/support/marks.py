"""Marks that whole files share."""

import pytest

# For files that reproduce bugs on real processes. Each of their tests has a shorter limit of its own.
REPRODUCTION = [pytest.mark.privileged, pytest.mark.timeout(600)]
