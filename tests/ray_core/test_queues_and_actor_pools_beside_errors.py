"""An error costs a queue no good item and a pool no healthy actor."""

import pytest


@pytest.mark.parametrize("error", ["TimeoutError", "KeyboardInterrupt"])
def test_an_alarm_during_a_read_loses_no_item(script, error):
    source = f"""
        import signal, time, tenure
        from tenure.util.queue import Queue

        def give_up(*_):
            raise {error}

        def load():
            signal.setitimer(signal.ITIMER_REAL, 0.05)  # The program's alarm rings while the item loads.
            time.sleep(30)

        class SlowToLoad:
            def __reduce__(self):
                return load, ()

        tenure.init(num_cpus=1)
        signal.signal(signal.SIGALRM, give_up)
        queue = Queue()
        queue.put(SlowToLoad())
        try:
            queue.get()
        except {error}:
            print(len(queue))
    """
    assert script(source).succeed() == "1\n"


@pytest.mark.parametrize("failure", ["os._exit(1)", "1 / 0"])
def test_a_pool_keeps_an_actor_whose_argument_has_failed(script, failure):
    source = f"""
        import contextlib, os, tenure
        from tenure.util import ActorPool

        @tenure.remote(num_cpus=0)
        class Model:
            def echo(self, value):
                return value

            def fail(self):
                {failure}

        tenure.init(num_cpus=1)
        source, pool = Model.remote(), ActorPool([Model.remote(), Model.remote()])
        pool.submit(lambda actor, value: actor.echo.remote(value), source.fail.remote())
        with contextlib.suppress(tenure.exceptions.ActorDiedError, ZeroDivisionError):
            pool.get_next()
        print(len([*iter(pool.pop_idle, None)]))
    """
    assert script(source).succeed() == "2\n"


@pytest.mark.parametrize("restarts", [1, 0])
def test_a_waiting_writer_learns_that_the_items_are_gone(script, restarts):
    source = f"""
        import asyncio, tenure
        from tenure.util.queue import Queue

        async def main():
            queue = Queue(2, actor_options=dict(max_restarts={restarts}))
            queue.put_nowait_batch([1, 2])
            writer = asyncio.create_task(queue.put_async(3))
            await asyncio.sleep(0)
            assert len(queue) == 2  # So the writer's call has reached the actor.
            tenure.kill(queue.actor, no_restart=False)
            try:
                await writer
                print("put, and the queue has", len(queue))
            except tenure.exceptions.TenureError:
                print("raised")

        tenure.init(num_cpus=1)
        asyncio.run(main())
    """
    assert script(source).succeed() == "raised\n"
