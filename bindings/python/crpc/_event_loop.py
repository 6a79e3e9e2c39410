"""Wakes asyncio tasks when their results are ready, through one eventfd per event loop."""

import asyncio
import itertools
import weakref

from . import _native


class _Dispatcher:
    def __init__(self) -> None:
        self.queue = _native.CompletionQueue()
        self.tokens = itertools.count()
        self.futures: dict[int, asyncio.Future[None]] = {}

    def complete_futures(self) -> None:
        for token in self.queue.take_tokens():
            if token in self.futures:
                _complete_future(self.futures.pop(token))

    def spin_for_result(self, pending: _native.PendingResult, token: int) -> None:
        """Keeps the loop from blocking while its only call is about to finish (journal/bindings.md)."""
        if len(self.futures) == 1 and token in self.futures and pending.spin_until_ready():
            _complete_future(self.futures.pop(token))


# Only the loop's reader callback owns a dispatcher, so closing the loop releases the eventfd.
_dispatchers = weakref.WeakValueDictionary[asyncio.AbstractEventLoop, _Dispatcher]()


def _complete_future(future: asyncio.Future[None]) -> None:
    if not future.done():
        future.set_result(None)


def _get_dispatcher(loop: asyncio.AbstractEventLoop) -> _Dispatcher:
    dispatcher = _dispatchers.get(loop)
    if dispatcher is None:
        dispatcher = _dispatchers[loop] = _Dispatcher()
        loop.add_reader(dispatcher.queue.get_descriptor(), dispatcher.complete_futures)
    return dispatcher


async def wait_until_ready(pending: _native.PendingResult, timeout: float | None = None) -> None:
    """Returns when `pending` is ready or `timeout` seconds have passed."""
    loop = asyncio.get_running_loop()
    dispatcher = _get_dispatcher(loop)
    token = next(dispatcher.tokens)
    # A result that is already ready also goes through the queue. Otherwise a task that repeats a locally
    # refused call would never yield to the event loop.
    pending.add_listener(dispatcher.queue, token)
    future = dispatcher.futures[token] = loop.create_future()
    if len(dispatcher.futures) == 1:
        # The spin is deferred so that the other ready tasks submit their calls first.
        loop.call_soon(dispatcher.spin_for_result, pending, token)
    timer = None if timeout is None else loop.call_later(timeout, _complete_future, future)
    try:
        await future
    finally:
        if timer is not None:
            timer.cancel()
        if dispatcher.futures.pop(token, None) is not None:
            pending.remove_listener(dispatcher.queue, token)
