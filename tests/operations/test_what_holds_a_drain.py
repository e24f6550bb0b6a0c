"""What a finished task has left behind does not keep its node from draining."""

import pytest

import tenure
from support import PATIENCE_S
from support.scenes.restarts import restart_with
from support.tasks import finish, get


@pytest.fixture
def drain(cluster):
    """Drains the only node, once another has joined, and returns its exit status."""
    node = cluster.add_node()
    restart_with(cluster, node, drain_timeout=30)
    cluster.connect()

    def run():
        cluster.start()
        node.process.terminate()
        return node.process.wait(30 + PATIENCE_S)

    return run


def test_a_node_drains_though_a_task_has_left_open_an_executor_with_large_initargs(drain):
    @tenure.remote
    def leave_open():
        executor = tenure.Executor(initializer=len, initargs=(bytes(5_000_000),))
        return executor.submit(abs, -1).result()

    assert get(leave_open.remote()) == 1
    assert drain() == 0


def test_many_tasks_keep_an_inherited_exception_after_its_owners_node_has_drained(drain):
    @tenure.remote
    def validate():
        raise ValueError(bytes(1_000_000))

    failed = get(tenure.remote(lambda: validate.remote()).remote())
    count = tenure.remote(len)
    heirs = [count.remote(count.remote(failed)) for _ in range(200)]
    for heir in heirs:
        finish(heir)
    del failed
    assert drain() == 0
    for heir in heirs[::40]:
        with pytest.raises(ValueError) as caught:
            get(heir)
        assert [len(it) for it in caught.value.args] == [1_000_000]
