"""A future that was cancelled leaves nothing behind while its task runs on."""


def test_polling_with_futures_does_not_grow_the_driver(script):
    program = script("""
        import asyncio, time, psutil, tenure
        tenure.init(num_cpus=1)
        handles = [tenure.remote(time.sleep).remote(600) for _ in range(10)]

        async def poll(times):
            for _ in range(times):
                futures = [asyncio.ensure_future(it) for it in handles]
                await asyncio.wait(futures, timeout=1e-4)
                for it in futures:
                    it.cancel()
            return psutil.Process().memory_info().rss >> 20

        async def growth_mib():
            return -await poll(100) + await poll(5000)

        print(asyncio.run(growth_mib()))
    """)
    assert int(program.succeed(within_s=150)) < 20
