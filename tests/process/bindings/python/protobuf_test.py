"""Stubs that protoc generates with the package's plugin, which must be on PATH."""

import asyncio
import importlib
import subprocess
from collections.abc import Iterator
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest

import crpc
import crpc.protobuf
from crpc import Execution, Status
from server import ECHO, HOLD, LONG_TIMEOUT, RELEASE, Server

PROTO_FILES = {
    "bank/money-types.proto": """
        syntax = "proto2";
        message Money { message Amount { optional int64 cents = 1; } }
        message Receipt { required string id = 2; }""",
    "bank/shard.proto": """
        syntax = "proto3";
        package bank.v1;
        import "bank/money-types.proto";
        message Debit { optional int64 cents = 1; }
        service Empty {}
        service Shard {
          rpc Unregistered(Debit) returns (Debit);
          rpc Echo(Debit) returns (.Money.Amount);
          rpc import(Debit) returns (Debit);
          rpc __Private(Debit) returns (Debit);
        }""",
}


def run_protoc(directory: Path, files: dict[str, str]) -> "subprocess.CompletedProcess[str]":
    for name, text in files.items():
        (directory / name).parent.mkdir(exist_ok=True)
        (directory / name).write_text(text)
    return subprocess.run(["protoc", "--python_out=.", "--crpc_python_out=.", *files], cwd=directory,
                          capture_output=True, text=True)


@pytest.fixture(scope="module")
def generated(tmp_path_factory: pytest.TempPathFactory) -> Iterator[SimpleNamespace]:
    """The names that the generated modules define."""
    directory = tmp_path_factory.mktemp("generated")
    process = run_protoc(directory, PROTO_FILES)
    assert (process.returncode, process.stderr) == (0, "")
    with pytest.MonkeyPatch.context() as patch:
        patch.syspath_prepend(directory)
        modules = map(importlib.import_module, ["bank.money_types_pb2", "bank.shard_pb2", "bank.shard_crpc"])
        yield SimpleNamespace(**{name: value for module in modules for name, value in vars(module).items()})


def test_stub_uses_the_method_ids_of_cpp(generated: SimpleNamespace, session: crpc.Session) -> None:
    shard = generated.ShardClient(session)
    request, expected = generated.Debit(cents=7), generated.Money.Amount(cents=7)
    assert shard.Echo.call_blocking(request, timeout=LONG_TIMEOUT).response == expected
    assert asyncio.run(shard.Echo.call(request, timeout=LONG_TIMEOUT)).response == expected
    assert shard.Unregistered.call_blocking(request, timeout=LONG_TIMEOUT).status is Status.UNKNOWN_METHOD
    assert getattr(shard, "import").method_id == crpc.derive_method_id("bank.v1.Shard/import")
    assert getattr(shard, "__Private").method_id == crpc.derive_method_id("bank.v1.Shard/__Private")


def test_method_with_the_short_hash_of_another_is_unknown(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch, session: crpc.Session) -> None:
    text = 'syntax = "proto3"; package bank.v2; message M {} service Shard { rpc Read11211(M) returns (M); }'
    assert run_protoc(tmp_path, {"later.proto": text}).returncode == 0
    monkeypatch.syspath_prepend(tmp_path)
    request = importlib.import_module("later_pb2").M()
    for caller in session, crpc.make_retrying_session(session):
        method = importlib.import_module("later_crpc").ShardClient(caller).Read11211
        assert method.method_id != crpc.derive_method_id("bank.v1.Shard/Echo")
        for result in (method.call_blocking(request, timeout=LONG_TIMEOUT),
                       asyncio.run(method.call(request, timeout=LONG_TIMEOUT)),
                       method.start_call(request, timeout=LONG_TIMEOUT).wait_for_result_blocking()):
            assert (result.status, result.execution) == (Status.UNKNOWN_METHOD, Execution.NOT_EXECUTED)


@pytest.mark.parametrize("edition", [2023, 2024])
def test_edition_is_accepted(tmp_path: Path, edition: int) -> None:
    version = subprocess.check_output(["protoc", "--version"], text=True).split()[1]
    if int(version.split(".")[0]) < 32:
        pytest.skip(f"protoc {version} lacks edition 2024; tests/process/dependencies/run newest has it")
    text = f'edition = "{edition}"; message M {{}} service Service {{ rpc Get(M) returns (M); }}'
    process = run_protoc(tmp_path, {"service.proto": text})
    assert (process.returncode, process.stderr) == (0, "")
    assert "session, 'Service/Get'," in (tmp_path / "service_crpc.py").read_text()


def test_request_of_another_type_is_refused(generated: SimpleNamespace, session: crpc.Session) -> None:
    with pytest.raises(TypeError, match="request must be a Debit, not Amount"):
        generated.ShardClient(session).Echo.call_blocking(generated.Money.Amount(cents=7))


def test_unusable_decoder_is_refused_before_any_call(session: crpc.Session) -> None:
    decoders: list[Any] = [None, asyncio.sleep]
    for decoder in decoders:
        with pytest.raises(TypeError, match="decode_response must be a function"):
            crpc.BoundMethod(session, ECHO, str.encode, decoder)


@pytest.mark.filterwarnings("ignore:Unexpected end-group tag")
def test_invalid_response_is_reported_as_executed(generated: SimpleNamespace, session: crpc.Session) -> None:
    class RawRequest(bytes):
        def SerializeToString(self) -> bytes:
            return self

    method = crpc.protobuf.bind_method(session, ECHO, RawRequest, generated.Receipt)
    assert method.call_blocking(RawRequest(b"\x12\x01a"), timeout=LONG_TIMEOUT).response.id == "a"
    # Truncated, without the required field, and with bytes after an end-group tag.
    for payload in b"\x12\x01", b"", b"\x12\x01a\x0cabc":
        result = method.call_blocking(RawRequest(payload), timeout=LONG_TIMEOUT)
        assert (result.status, result.execution) == (Status.INVALID_MESSAGE, Execution.EXECUTED)
        with pytest.raises(crpc.ExecutedError, match=rf"response \({len(payload)} bytes\) does not parse"):
            result.response


def test_resolution_is_decoded(generated: SimpleNamespace, session: crpc.Session, server: Server) -> None:
    method = crpc.protobuf.bind_method(session, HOLD, generated.Debit, generated.Debit)
    call = method.start_call(generated.Debit(cents=7), timeout=LONG_TIMEOUT)
    server.wait_for_held_calls(1)
    call.cancel()
    result = call.wait_for_result_blocking()
    assert result.execution is Execution.UNKNOWN
    server.call_method(RELEASE)
    assert result.resolve_outcome_blocking().response.cents == 7


def test_streaming_method_is_omitted(tmp_path: Path) -> None:
    methods = "rpc Watch(M) returns (stream M); rpc Get(M) returns (M);"
    text = f'syntax = "proto3"; message M {{}} service Service {{ {methods} }}'
    assert run_protoc(tmp_path, {"service.proto": text}).returncode == 0
    module_text = (tmp_path / "service_crpc.py").read_text()
    assert "Service/Get" in module_text and "Watch" not in module_text


def test_unsupported_service_is_refused(tmp_path: Path) -> None:
    for methods, message in [
        ("rpc Get(None) returns (M);", "'None' is not a Python identifier"),
    ]:
        text = f'syntax = "proto3"; message M {{}} message None {{}} service Service {{ {methods} }}'
        process = run_protoc(tmp_path, {"service.proto": text})
        assert process.returncode != 0 and message in process.stderr
        assert not (tmp_path / "service_crpc.py").exists()
