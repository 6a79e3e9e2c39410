"""Wakes asyncio tasks when their results are ready, through one eventfd per event loop."""

import asyncio
import contextlib
import os
import select
import selectors
import time
import weakref

from . import _native

# A callback that starts later than this, in seconds, has waited for other work of its event loop.
_MAX_IDLE_LOOP_DELAY = 20e-6


def _unshare_epoll_instance(selector: selectors.EpollSelector) -> None:
    """Gives `selector` an epoll instance of this process, with the same descriptor and registrations."""
    descriptor = selector.fileno()
    with select.epoll() as epoll:
        for key in selector.get_map().values():
            with contextlib.suppress(OSError):  # The application may have closed the descriptor.
                epoll.register(key.fd, (select.EPOLLIN if key.events & selectors.EVENT_READ else 0) |
                               (select.EPOLLOUT if key.events & selectors.EVENT_WRITE else 0))
        os.dup2(epoll.fileno(), descriptor, inheritable=False)


class Dispatcher:
    """Completes the futures of one event loop."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._loop = loop
        self._queue = _native.CompletionQueue()
        self._last_token = 0
        self._futures: dict[int, asyncio.Future[None]] = {}
        self._is_inherited = False
        loop.add_reader(self._queue.get_descriptor(), self._handle_readable_queue)

    def create_future(self, pending: _native.PendingResult) -> asyncio.Future[None]:
        """Returns a future that completes when `pending` is ready, and stays registered until then."""
        token = self._last_token = self._last_token + 1
        # A result that is already ready also goes through the queue. Otherwise a task that repeats a locally
        # refused call would never yield to the event loop.
        pending.add_listener(self._queue, token)
        if not self._futures:
            # The spin is deferred so that the other ready tasks submit their calls first.
            self._loop.call_soon(self._spin_for_result, pending, token, time.monotonic())
        future = self._futures[token] = self._loop.create_future()
        return future

    async def wait_until_ready(self, pending: _native.PendingResult, timeout: float | None = None) -> None:
        """Returns when `pending` is ready or after `timeout` seconds. It leaves nothing registered."""
        future = self.create_future(pending)
        token = self._last_token
        timer = None if timeout is None else self._loop.call_later(timeout, self._complete_futures, [token])
        try:
            await future
        finally:
            if timer is not None:
                timer.cancel()
            self._futures.pop(token, None)
            pending.remove_listener(self._queue, token)

    def detach_from_parent(self) -> None:
        """Leaves the eventfd to the parent process, and wakes the inherited tasks, which then raise Error."""
        self._is_inherited = True
        if self._loop.is_closed():
            return
        if self._futures:
            self._loop.call_soon_threadsafe(self._complete_futures, list(self._futures))
        # Removing the reader from an epoll instance that is still shared would remove the parent's too.
        # asyncio has no public access to the selector, and other kinds of loop keep the reader.
        selector = getattr(self._loop, "_selector", None)
        if isinstance(selector, selectors.BaseSelector):
            # Without a free descriptor, or if another thread was closing the loop, the reader stays too.
            with contextlib.suppress(OSError, ValueError):
                if isinstance(selector, selectors.EpollSelector):
                    _unshare_epoll_instance(selector)
                self._loop.remove_reader(self._queue.get_descriptor())

    def _handle_readable_queue(self) -> None:
        if self._is_inherited:
            return
        # KeyboardInterrupt can end this function anywhere. The next call then sees the same tokens.
        tokens = self._queue.copy_tokens()
        self._complete_futures(tokens)
        self._queue.remove_tokens(len(tokens))

    def _spin_for_result(self, pending: _native.PendingResult, token: int, submit_time: float) -> None:
        """Keeps an idle loop from blocking while its only call is about to finish."""
        is_idle = len(self._futures) == 1 and time.monotonic() - submit_time < _MAX_IDLE_LOOP_DELAY
        if is_idle and not self._is_inherited and token in self._futures and pending.spin_until_ready():
            self._complete_futures([token])

    def _complete_futures(self, tokens: list[int]) -> None:
        for token in tokens:
            future = self._futures.get(token)
            if future is not None:
                if not future.done():
                    future.set_result(None)
                del self._futures[token]


# By id of the loop. Only the loop's reader callback owns a dispatcher, so closing the loop frees the eventfd.
_dispatchers = weakref.WeakValueDictionary[int, Dispatcher]()


def _detach_dispatchers() -> None:
    for dispatcher in list(_dispatchers.values()):
        dispatcher.detach_from_parent()
    _dispatchers.clear()


os.register_at_fork(after_in_child=_detach_dispatchers)


def get_dispatcher() -> Dispatcher:
    """Returns the dispatcher of the running event loop. Raises Error if no file descriptor is free."""
    loop = asyncio.get_running_loop()
    dispatcher = _dispatchers.get(id(loop))
    if dispatcher is None:
        dispatcher = _dispatchers[id(loop)] = Dispatcher(loop)
    return dispatcher
