"""Runs an async actor: its constructor and all its calls, on one event loop on the process's main thread."""

import asyncio
import collections
import contextlib
import contextvars
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TYPE_CHECKING, Any

from tenure._native import ActorServer, IncomingCall

if TYPE_CHECKING:
    from tenure._actors.serving import Actor

_TASKS_END_WITHIN_S = 2
"""The other exit handlers need the rest of the time that an actor is given."""


def serve(actor: "Actor", build: Callable[[], ActorServer], concurrency: int) -> None:
    """Returns when the actor is to end."""
    loop = asyncio.new_event_loop()
    asyncio.set_event_loop(loop)
    actor.end_tasks = lambda: loop.run_until_complete(_end_tasks(loop))
    loop.run_until_complete(_Calls(actor, loop, concurrency).serve(build))


async def _end_tasks(loop: asyncio.AbstractEventLoop) -> None:
    """As at the end of `asyncio.run`, tasks and generators run their `finally` blocks."""
    deadline = loop.time() + _TASKS_END_WITHIN_S
    if tasks := asyncio.all_tasks() - {asyncio.current_task()}:
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks, timeout=_TASKS_END_WITHIN_S)
    await asyncio.wait([loop.create_task(loop.shutdown_asyncgens())], timeout=deadline - loop.time())


class _Calls:
    def __init__(self, actor: "Actor", loop: asyncio.AbstractEventLoop, concurrency: int) -> None:
        self._actor, self._loop, self._concurrency = actor, loop, concurrency
        self._arrived: collections.deque[IncomingCall | int | None] = collections.deque()
        self._is_awake = False
        """Whether the loop is going to look at what has arrived. Waking it costs a system call."""
        self._waiting: collections.OrderedDict[int, IncomingCall] = collections.OrderedDict()
        self._running: dict[int, asyncio.Task[None]] = {}
        self._ended = asyncio.Event()
        # Each generator may be waiting for its reader at once. The threads start only as they are needed.
        self._threads = ThreadPoolExecutor(concurrency, "tenure-credit")

    async def serve(self, build: Callable[[], ActorServer]) -> None:
        server = build()
        self._context = contextvars.copy_context()  # Each call starts with what the constructor has set.
        threading.Thread(target=self._receive, args=(server,), name="tenure-calls", daemon=True).start()
        await self._ended.wait()

    def _receive(self, server: ActorServer) -> None:
        while True:
            self._arrived.append(server.next())
            if not self._is_awake:
                self._is_awake = True
                self._loop.call_soon_threadsafe(self._take_arrivals)

    def _take_arrivals(self) -> None:
        self._is_awake = False
        while self._arrived:
            call = self._arrived.popleft()
            if isinstance(call, IncomingCall):
                self._waiting[call.turn] = call
            elif call is None:
                self._ended.set()
            elif call in self._waiting:
                self._waiting.pop(call).abandon()
            elif call in self._running:
                self._actor.cancelled.add(call)
                self._loop.call_soon(self._running[call].cancel)  # By then it has taken its first step.
        self._start_waiting()

    def _start_waiting(self) -> None:
        while self._waiting and not self._actor.is_ending and len(self._running) < self._concurrency:
            turn, call = self._waiting.popitem(last=False)
            self._running[turn] = self._loop.create_task(self._run(turn, call), context=self._context.copy())

    async def _run(self, turn: int, call: IncomingCall) -> None:
        if self._arrived:  # It may have been cancelled while another call kept the loop busy.
            self._take_arrivals()
        try:
            await self._actor.serve(call, self._on_a_thread)
        except asyncio.CancelledError as error:  # It was between two tries.
            if not self._actor.is_ending:
                call.fail(error)
        del self._running[turn]
        self._actor.cancelled.discard(turn)
        if self._actor.is_ending:
            self._ended.set()
        self._start_waiting()

    async def _on_a_thread(self, function: Callable[[], Any]) -> Any:
        """A cancellation waits for the function, whose object only one thread may use at a time."""
        outcome = self._loop.run_in_executor(self._threads, function)
        try:
            return await asyncio.shield(outcome)
        finally:
            while not outcome.done():
                with contextlib.suppress(asyncio.CancelledError):
                    await asyncio.wait([outcome])
