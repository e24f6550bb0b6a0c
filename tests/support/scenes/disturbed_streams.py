"""What the tests of generators and actors under faults share."""

import tenure

total = tenure.remote(lambda *parts: sum(parts))
