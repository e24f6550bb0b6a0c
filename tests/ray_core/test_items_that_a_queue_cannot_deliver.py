"""An item that cannot be loaded neither blocks its queue nor takes other items with it."""

import pytest

SCRIPT = """
    import tenure
    from tenure.util.queue import Queue

    def fail(): raise {error}("no")
    class Bad:
        def __reduce__(self): return fail, ()

    tenure.init(num_cpus=1)
    queue = Queue()
    queue.put_nowait_batch([1, Bad(), 3])
    for _ in range(5):
        try:
            print(queue.get_nowait_batch(2))
            break
        except {error}:
            print(len(queue))
"""


@pytest.mark.parametrize(
    ("error", "lines"),
    [
        ("KeyError", "2 [1, 3]"),
        ("tenure.exceptions.StateError", "3 3 2 [1, 3]"),
        ("MemoryError", "3 3 3 3 3"),
    ],
)
def test_a_bad_item_leaves_alone_unless_the_fault_is_its_readers(script, error, lines):
    assert " ".join(script(SCRIPT.format(error=error)).succeed().split()) == lines
