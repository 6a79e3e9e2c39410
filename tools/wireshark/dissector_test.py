"""Runs crpc.lua in tshark on the datagrams of real crpc-ledger processes."""

import json
import os
import secrets
import signal
import socket
import subprocess
import tempfile
import time
import unittest
from collections.abc import Callable
from pathlib import Path
from typing import Any

# Wireshark assigns these ports to no protocol.
CAPTURE_PORTS = "7400,7401"


class DissectorTest(unittest.TestCase):
    """A forwarding socket records the datagrams, because a live capture needs privileges."""

    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.credentials = ["--insecure"]
        self.datagrams: list[bytes] = []
        self.forwarder = self.enterContext(socket.socket(socket.AF_INET, socket.SOCK_DGRAM))
        self.forwarder.bind(("127.0.0.1", 0))
        self.forwarder.settimeout(0.01)
        self.port = self.forwarder.getsockname()[1]

    def start_ledger(self, arguments: str) -> subprocess.Popen[bytes]:
        ledger_path = f"{os.environ['CRPC_BINARY_DIRECTORY']}/crpc-ledger"
        command = [ledger_path, *arguments.split(), *self.credentials]
        process = self.enterContext(subprocess.Popen(command, stdout=subprocess.PIPE))
        self.addCleanup(process.kill)
        return process

    def start_server(self) -> subprocess.Popen[bytes]:
        server = self.start_ledger(f"serve --listen 127.0.0.2:{self.port} --mtu 1500 --service ledger/7")
        assert server.stdout
        self.assertIn(b"listening", server.stdout.readline())
        return server

    def start_client(self) -> subprocess.Popen[bytes]:
        return self.start_ledger(
            f"load --servers 127.0.0.1:{self.port} --seconds 600 --timeout-ms 30000 --depth 4 --slots 5 "
            "--credits 9 --request-bytes 32-3000 --response-bytes 32-3000 --json --quiet")

    def forward_until(self, condition: Callable[[], bool]) -> None:
        server_address = ("127.0.0.2", self.port)
        deadline = time.monotonic() + 60
        while not condition():
            self.assertLess(time.monotonic(), deadline)
            try:
                datagram, source = self.forwarder.recvfrom(65536)
            except TimeoutError:
                continue
            if source != server_address:
                self.client_address = source
            self.datagrams.append(datagram)
            destination = self.client_address if source == server_address else server_address
            self.forwarder.sendto(datagram, destination)

    def record_load(self) -> dict[str, Any]:
        self.start_server()
        client = self.start_client()
        self.forward_until(lambda: len(self.datagrams) >= 1000)
        client.send_signal(signal.SIGTERM)
        self.forward_until(lambda: client.poll() is not None)
        return dict(json.loads(client.communicate()[0]))

    def read_fields(self, names: str, display_filter: str = "crpc", *flags: str) -> list[list[str]]:
        """Returns all values of each named field."""
        capture_path = self.directory / "capture.pcapng"
        subprocess.run(["text2pcap", "-q", "-u", CAPTURE_PORTS, "-", capture_path], check=True, text=True,
                       input="".join(f"000000 {datagram.hex(' ')}\n" for datagram in self.datagrams),
                       capture_output=True)
        output = subprocess.run(
            ["tshark", "-n", "-r", capture_path, "-X", f"lua_script:{Path(__file__).with_name('crpc.lua')}",
             "-Y", display_filter, "-T", "json", "-e", "_ws.lua.error", *flags,
             *(f"-ecrpc.{name}" for name in names.split())], check=True, capture_output=True).stdout
        packets = [packet["_source"]["layers"] for packet in json.loads(output)]
        self.assertFalse(any("_ws.lua.error" in packet for packet in packets))
        return [[value for packet in packets for value in packet.get(f"crpc.{name}", [])]
                for name in names.split()]

    def test_decodes_every_frame_of_insecure_connection(self) -> None:
        totals = self.record_load()
        types, errors, frame_types, sequences, sessions, kinds, budgets, watermarks = self.read_fields(
            "type malformed frame_type sequence session answer_kind budget_us watermark")
        self.assertEqual(types, [str(datagram[0]) for datagram in self.datagrams])
        self.assertEqual(errors, [])
        self.assertLessEqual({"1", "2", "3", "5", "16", "17", "18"}, set(frame_types))
        self.assertEqual(len(set(sequences)), totals["issued"] + 1)  # The client starts with one ping.
        self.assertEqual(max(map(int, watermarks)), max(map(int, sequences)) + 1)
        self.assertEqual(set(sessions), {"0"})
        self.assertIn("0", kinds)
        self.assertAlmostEqual(max(map(float, budgets)), 30e6, delta=1e6)
        self.assertNotEqual(self.read_fields("type", "crpc.flags.delay_valid == 1"), [[]])

    def test_decodes_headers_of_encrypted_connection(self) -> None:
        key_path = self.directory / "cluster.key"
        key_path.touch(0o600)
        key_path.write_text(secrets.token_hex(32))
        self.credentials = ["--key-file", str(key_path)]
        self.record_load()
        numbers, ciphertexts, frame_types, versions, idle_timeouts = self.read_fields(
            "packet_number ciphertext frame_type max_version idle_timeout_ms", "crpc.type != 4")
        data = [datagram for datagram in self.datagrams if datagram[0] >= 0x20]
        self.assertEqual(numbers, [str(int.from_bytes(datagram[11:16], "little")) for datagram in data])
        self.assertEqual([text[:16] for text in ciphertexts], [datagram[16:24].hex() for datagram in data])
        self.assertEqual((frame_types, set(versions), set(idle_timeouts)), ([], {"3"}, {"60000"}))

    def test_decodes_service_name(self) -> None:
        self.record_load()
        [names] = self.read_fields("service_name", 'crpc.type == "WELCOME"')
        self.assertEqual(set(names), {"ledger/7"})

    def test_decodes_key_exchange_and_offered_keys(self) -> None:
        self.record_load()
        [messages] = self.read_fields("key_exchange")
        [key_ids] = self.read_fields("offered_key_id", 'crpc.type == "HELLO"')
        self.assertEqual({len(message) for message in messages}, {2 * 48})
        self.assertEqual({int(key_id, 16) for key_id in key_ids}, {0})

    def test_decodes_key_frames(self) -> None:
        header = bytes(15)
        proofs = b"".join(key_id.to_bytes(4, "little") + bytes(16) for key_id in (5, 6))
        self.datagrams = [b"\x20" + header + bytes(10) + b"\x0f\x28\x00" + proofs + bytes(4),
                          b"\x21" + header + bytes(24) + b"\x1f\x07" + bytes(4) + proofs[20:] + bytes(4)]
        fields = self.read_fields("malformed offered_key_id offer_packet_number key_id", "crpc",
                                  "-d", "udp.port==7400,crpc")
        self.assertEqual([[int(value, 0) for value in values] for values in fields], [[], [5, 6], [7], [6]])

    def test_decodes_reset_after_restart(self) -> None:
        server = self.start_server()
        self.start_client()
        self.forward_until(lambda: len(self.datagrams) >= 100)
        server.kill()
        server.wait()
        self.start_server()
        stale_datagram = next(datagram for datagram in self.datagrams if datagram[0] == 0x20)
        self.forwarder.sendto(stale_datagram, ("127.0.0.2", self.port))
        self.forward_until(lambda: len(self.datagrams) >= 1000)
        [welcome_incarnations] = self.read_fields("incarnation", 'crpc.type == "WELCOME"')
        [reset_incarnations] = self.read_fields("incarnation", 'crpc.type == "RESET"')
        self.assertNotEqual(welcome_incarnations[0], welcome_incarnations[-1])
        self.assertEqual(set(reset_incarnations), {welcome_incarnations[-1]})

    def test_marks_truncated_datagrams_without_lua_error(self) -> None:
        self.record_load()
        longest = {datagram[0]: datagram for datagram in sorted(self.datagrams, key=len)}
        self.datagrams = [datagram[:size] for datagram in longest.values() for size in range(1, 97)]
        [types] = self.read_fields("type", "crpc.malformed", "-d", "udp.port==7400,crpc")
        self.assertEqual(set(types), {"32", "33"})


if __name__ == "__main__":
    unittest.main()
