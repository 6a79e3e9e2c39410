"""The GIL, signals, object lifetimes, interpreter exit and fork."""

import asyncio
import multiprocessing
import pickle
import signal
import subprocess
import sys
import textwrap
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

import crpc
from crpc import Execution, Status
from server import ECHO, HOLD, LONG_TIMEOUT, RELEASE, Server, wait_until


@contextmanager
def start_script(server: Server, script: str) -> Iterator["subprocess.Popen[str]"]:
    """Runs `script` in a new interpreter, with the variable `session`."""
    prologue = (f"import crpc\ncredentials = crpc.Credentials.load_file({str(server.key_file)!r})\n"
                f"session = crpc.Client(credentials=credentials).open_session({server.address!r}, "
                "service_name=crpc.UNNAMED)\n")
    with subprocess.Popen([sys.executable, "-c", prologue + textwrap.dedent(script)], text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as process:
        try:
            yield process
        finally:
            process.kill()


def test_waiting_releases_the_gil(session: crpc.Session, server: Server) -> None:
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(session.call_blocking, HOLD, b"debit", timeout=LONG_TIMEOUT)
        server.wait_for_held_calls(1)
        server.call_method(RELEASE)
        assert future.result().response == b"debit"


@pytest.mark.parametrize("statement", [f"session.call_blocking({HOLD}, b'', timeout=1000)",
                                       f"asyncio.run(session.call({HOLD}, b'', timeout=1000))"])
def test_ctrl_c_interrupts_and_cancels_a_call(server: Server, statement: str) -> None:
    with start_script(server, f"""
        import asyncio, signal
        signal.signal(signal.SIGINT, signal.default_int_handler)  # A background job inherits SIG_IGN.
        try:
            {statement}
        except KeyboardInterrupt:
            input()
            print(session.call_blocking({ECHO}, b'usable', timeout={LONG_TIMEOUT}).response.decode())
    """) as process:
        server.wait_for_held_calls(1)
        process.send_signal(signal.SIGINT)
        server.wait_for_held_calls(1, cancelled_count=1)
        assert process.communicate("\n", LONG_TIMEOUT)[0] == "usable\n"


@pytest.mark.parametrize("statement", [
    f"session.call_blocking({ECHO}, b'', timeout=timeout)",
    f"crpc.BoundMethod(session, {ECHO}, bytes, bytes).call_blocking(b'', timeout=timeout)",
    f"asyncio.new_event_loop().run_until_complete(session.call({ECHO}, b'', timeout=timeout))"])
@pytest.mark.parametrize("interceptor", ["None", "lambda *_: None", "lambda *_: lambda result: None"])
def test_ctrl_c_during_the_submission_cancels_a_call(server: Server, statement: str,
                                                     interceptor: str) -> None:
    with start_script(server, f"""
        import _thread, asyncio, functools, signal, time
        signal.signal(signal.SIGINT, signal.default_int_handler)

        class InterruptingTimeout:
            # Its conversion makes SIGINT pending, and runs no bytecode that could handle it.
            __float__ = staticmethod(functools.partial(
                next, map({{None: 1000.0}}.get, map(_thread.interrupt_main, [signal.SIGINT]))))

        timeout = InterruptingTimeout()
        client = crpc.Client(credentials, interceptor={interceptor})
        session = client.open_session({server.address!r}, slot_count=1, service_name=crpc.UNNAMED)
        session.start_call({HOLD}, b'', timeout=1000)
        try:
            {statement}
        except KeyboardInterrupt:
            while client.get_statistics()['calls_failed'] == 0:
                time.sleep(0.01)
            print('cancelled')
    """) as process:
        assert process.communicate("", LONG_TIMEOUT)[0] == "cancelled\n"


def test_exit_closes_the_connection_while_daemon_threads_call(server: Server) -> None:
    with start_script(server, f"""
        import atexit, threading

        def repeat_call(session, method):
            while True:
                session.call_blocking(method, b'', timeout=1000)

        for method in {HOLD}, {ECHO}, {ECHO}:
            threading.Thread(target=repeat_call, args=(session, method), daemon=True).start()
        atexit.register(lambda: print(session.call_blocking({ECHO}, b'', timeout={LONG_TIMEOUT}).status))
        input()
    """) as process:
        server.wait_for_held_calls(1)
        wait_until(lambda: server.count_connections() == 1)
        assert process.communicate("\n", LONG_TIMEOUT)[0] == "ok\n"
        assert process.returncode == 0
    wait_until(lambda: server.count_connections() == 0)


def test_last_reference_closes_the_connection(server: Server) -> None:
    call = crpc.Client(server.credentials).open_session(
        server.address, service_name=crpc.UNNAMED).start_call(HOLD, b"a", timeout=1000)
    server.wait_for_held_calls(1)
    server.call_method(RELEASE)
    result = call.wait_for_result_blocking()
    wait_until(lambda: server.count_connections() == 1)
    del call
    wait_until(lambda: server.count_connections() == 0)
    assert result.response == b"a"


def test_close_completes_calls(client: crpc.Client, session: crpc.Session, server: Server) -> None:
    call = session.start_call(HOLD, b"", timeout=LONG_TIMEOUT)
    server.wait_for_held_calls(1)
    client.close()
    result = call.wait_for_result_blocking().resolve_outcome_blocking()
    assert (result.status, result.execution) == (Status.CLOSED, Execution.UNKNOWN)
    result = session.call_blocking(ECHO, b"")
    assert (result.status, result.execution) == (Status.CLOSED, Execution.NOT_EXECUTED)
    with pytest.raises(crpc.Error, match="the Client is closed"):
        client.open_session(server.address, service_name=crpc.UNNAMED)


def test_inherited_client_raises_in_the_child(client: crpc.Client, session: crpc.Session,
                                              server: Server) -> None:
    call = session.start_call(HOLD, b"parent", timeout=2 * LONG_TIMEOUT)
    server.wait_for_held_calls(1)
    operations: list[Callable[[], object]] = [
        lambda: session.call_blocking(ECHO, b""),
        lambda: asyncio.run(session.call(ECHO, b"")),
        lambda: client.open_session(server.address, service_name=crpc.UNNAMED),
        client.get_statistics,
        call.wait_for_result_blocking,
        call.cancel,
    ]

    def run_child() -> None:
        for operation in operations:
            with pytest.raises(crpc.Error, match="inherited through fork.*create a new Client"):
                operation()
        session.close()
        client.close()
        assert server.call_method(ECHO) == ""

    child = multiprocessing.get_context("fork").Process(target=run_child, daemon=True)
    child.start()
    child.join(LONG_TIMEOUT)
    assert child.exitcode == 0
    server.call_method(RELEASE)
    assert call.wait_for_result_blocking().response == b"parent"


def test_only_results_can_be_sent_to_another_process(client: crpc.Client, session: crpc.Session) -> None:
    call = session.start_call(ECHO, b"a", timeout=LONG_TIMEOUT)
    for value in client, session, call, crpc.BoundMethod(session, ECHO, str.encode, bytes.decode):
        with pytest.raises(TypeError, match="create a new Client in each process"):
            pickle.dumps(value)
    assert pickle.loads(pickle.dumps(call.wait_for_result_blocking())).response == b"a"


def test_parent_and_child_use_the_inherited_event_loop(server: Server) -> None:
    with start_script(server, f"""
        import asyncio, os, socket

        def run_one_iteration():
            loop.call_soon(loop.stop)
            loop.run_forever()

        loop = asyncio.new_event_loop()
        held_task = loop.create_task(session.call({HOLD}, b'held', timeout=1000))
        run_one_iteration()
        channels = socket.socketpair()
        is_child = os.fork() == 0
        channel = channels[is_child]
        if is_child:
            session = crpc.Client(credentials).open_session({server.address!r}, service_name=crpc.UNNAMED)
        for is_waiting in is_child, not is_child:
            if is_waiting:  # The other process runs its loop while this one's results are ready.
                calls = [session.start_call({ECHO}, b'a', timeout={LONG_TIMEOUT}) for _ in range(2)]
                assert [call.wait_for_result_blocking().response for call in calls] == [b'a', b'a']
                tasks = [loop.create_task(call.wait_for_result()) for call in calls]
                run_one_iteration()
                channel.send(b'x')
                channel.recv(1)
                finished, _ = loop.run_until_complete(asyncio.wait(tasks, timeout={LONG_TIMEOUT}))
                os.write(1, b'%d ' % len(finished))
            else:
                channel.recv(1)
                run_one_iteration()
                channel.send(b'x')
        if is_child:
            os.write(1, type(held_task.exception()).__name__.encode() + b' ')
            os._exit(0)
        os.wait()
        session.call_blocking({RELEASE}, b'', timeout={LONG_TIMEOUT})
        print(loop.run_until_complete(held_task).response.decode())
    """) as process:
        assert sorted(process.communicate("", 3 * LONG_TIMEOUT)[0].split()) == ["2", "2", "Error", "held"]


def test_result_of_the_parent_does_not_wake_an_inherited_loop(server: Server) -> None:
    with start_script(server, f"""
        import asyncio, os, selectors

        selector = selectors.EpollSelector()
        loop = asyncio.SelectorEventLoop(selector)
        call = session.start_call({ECHO}, b'a', timeout={LONG_TIMEOUT})
        call.wait_for_result_blocking()
        tasks = [loop.create_task(call.wait_for_result()) for _ in range(2)]
        loop.call_soon(loop.stop)
        loop.run_forever()
        read_descriptor, write_descriptor = os.pipe()
        for _ in range(2):
            if os.fork() == 0:
                os.read(read_descriptor, 1)
                loop.run_until_complete(asyncio.wait(tasks))
                os.write(1, b'%d ' % len(selector.select(0)))
                os._exit(0)
            os.write(write_descriptor, b'x')
            os.wait()
        print(loop.run_until_complete(tasks[1]).response.decode())
    """) as process:
        assert process.communicate("", LONG_TIMEOUT)[0] == "0 0 a\n"


def test_awaited_call_finishes_while_each_iteration_of_its_loop_forks(server: Server) -> None:
    with start_script(server, f"""
        import asyncio, os

        async def main():
            call = session.start_call({ECHO}, b'a', timeout={LONG_TIMEOUT})
            call.wait_for_result_blocking()
            tasks = [asyncio.create_task(call.wait_for_result()) for _ in range(2)]
            for _ in range(10):
                if os.fork() == 0:
                    os._exit(0)
                os.wait()
                await asyncio.sleep(0)
            print([task.done() for task in tasks])

        asyncio.run(main())
    """) as process:
        assert process.communicate("", LONG_TIMEOUT)[0] == "[True, True]\n"


def test_close_during_set_credentials_refuses_later_calls(server: Server, client: crpc.Client,
                                                          session: crpc.Session) -> None:
    # set_credentials waits for the paused server to accept or reject the new first key.
    server.pause()
    server.key_file.write_text(f"{'f' * 64}\n{server.key_file.read_text()}")
    datagram_count = client.get_statistics()["datagrams_sent"]
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(client.set_credentials, crpc.Credentials.load_file(server.key_file))
        wait_until(lambda: future.done() or client.get_statistics()["datagrams_sent"] > datagram_count + 2)
        client.close()
        assert session.call_blocking(ECHO, b"", timeout=0.01).status == Status.CLOSED


def test_fork_leaves_the_event_loop_of_another_thread_unchanged(server: Server) -> None:
    with start_script(server, f"""
        import asyncio, os, selectors, threading

        selector = selectors.EpollSelector()
        loop = asyncio.SelectorEventLoop(selector)
        thread = threading.Thread(target=loop.run_until_complete, args=[session.call({ECHO}, b'')])
        thread.start()
        thread.join()
        descriptor_count = len(selector.get_map())
        if os.fork() == 0:
            os._exit(0)
        print(len(selector.get_map()) - descriptor_count)
    """) as process:
        assert process.communicate("", LONG_TIMEOUT)[0] == "0\n"
