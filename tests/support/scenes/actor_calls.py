"""Actors and tasks that the tests of calls, lives and streams share."""

import asyncio
import os

import tenure

SOON_S = 8


def soon(refs):
    """For a read that takes milliseconds when it works."""
    return tenure.get(refs, timeout=SOON_S)


# 8. If an exception ends an actor's process, the calls that it had are never ended.


class Stoppable:
    async def wait(self):
        await asyncio.Event().wait()

    async def stop(self, how):
        if how == "loop":
            asyncio.get_running_loop().stop()
        else:
            os._exit(1)

    async def pid(self):
        return os.getpid()
