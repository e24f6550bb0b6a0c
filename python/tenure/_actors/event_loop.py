"""Runs an async actor: its constructor and all its calls, on one event loop on the process's main thread."""

import asyncio
import collections
import contextvars
import functools
import inspect
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TYPE_CHECKING

from tenure._actors import checks
from tenure._native import ActorServer, IncomingCall
from tenure._streams.methods import send_items_async

if TYPE_CHECKING:
    from tenure._actors.serving import Actor


def serve(actor: "Actor", build: Callable[[], ActorServer], concurrency: int) -> None:
    """Returns when the actor is to end."""
    loop = asyncio.new_event_loop()
    asyncio.set_event_loop(loop)
    loop.run_until_complete(_Calls(actor, loop, concurrency).serve(build))


class _Calls:
    def __init__(self, actor: "Actor", loop: asyncio.AbstractEventLoop, concurrency: int) -> None:
        self._actor, self._loop, self._concurrency = actor, loop, concurrency
        self._arrived: collections.deque[IncomingCall | int | None] = collections.deque()
        self._is_awake = False
        """Whether the loop is going to look at what has arrived. Waking it costs a system call."""
        self._waiting: collections.OrderedDict[int, IncomingCall] = collections.OrderedDict()
        self._running: dict[int, asyncio.Task[None]] = {}
        self._cancelled: set[int] = set()
        self._ended = asyncio.Event()
        # Each generator may be waiting for its reader at once. The threads start only as they are needed.
        threads = ThreadPoolExecutor(concurrency, "tenure-credit")
        self._on_a_thread = functools.partial(loop.run_in_executor, threads)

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
                self._cancelled.add(call)
                self._loop.call_soon(self._running[call].cancel)  # By then it has taken its first step.
        self._start_waiting()

    def _start_waiting(self) -> None:
        while self._waiting and len(self._running) < self._concurrency:
            turn, call = self._waiting.popitem(last=False)
            self._running[turn] = self._loop.create_task(self._run(turn, call), context=self._context.copy())

    async def _run(self, turn: int, call: IncomingCall) -> None:
        while not self._actor.is_ending and await self._try(turn, call):
            pass
        del self._running[turn]
        self._cancelled.discard(turn)
        if self._actor.is_ending:
            self._ended.set()
        self._start_waiting()

    async def _try(self, turn: int, call: IncomingCall) -> bool:
        """Returns whether the method is to be called again."""
        try:
            value = self._actor.start(call)
            if inspect.iscoroutine(value):
                value = await value
            if call.is_generator:
                await send_items_async(value, call.item_sender(), checks.confirm, self._on_a_thread)
                value = None
            checks.confirm()
            call.succeed(value)
        except BaseException as error:
            if turn not in self._cancelled or isinstance(error, SystemExit):
                return self._actor.on_error(call, error)
            call.abandon()
        return False
