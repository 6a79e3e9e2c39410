"""Runs protoc-gen-crpc on .proto files. Usage: plugin_test.py PROTOC PLUGIN"""

import re
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path


class GenerationError(Exception):
    pass


def format_service(name: str, *methods: str) -> str:
    calls = "".join(f"rpc {method}({name}Message) returns ({name}Message);" for method in methods)
    return f'syntax = "proto3"; package bank; message {name}Message {{}} service {name} {{ {calls} }}'


def generate_method_ids(*sources: str) -> dict[str, int]:
    """Compiles `sources` in one invocation and returns the id of each method by its full name."""
    with tempfile.TemporaryDirectory() as directory:
        names = [f"file{index}.proto" for index in range(len(sources))]
        for name, source in zip(names, sources):
            Path(directory, name).write_text(source)
        command = [sys.argv[1], f"--plugin=protoc-gen-crpc={sys.argv[2]}", "--crpc_out=.", *names]
        process = subprocess.run(command, cwd=directory, capture_output=True, text=True)
        if process.returncode != 0:
            raise GenerationError(process.stderr)
        text = "".join(path.read_text() for path in Path(directory).glob("*.crpc.h"))
    return {name: int(number) for number, name in re.findall(r'\{(\d+), "(.*)"\}', text)}


class PluginTest(unittest.TestCase):
    def test_ids_do_not_depend_on_order_or_other_methods(self) -> None:
        expected = {"bank.Shard/Debit": 34684, "bank.Shard/Credit": 51459}
        self.assertEqual(generate_method_ids(format_service("Shard", "Debit", "Credit")), expected)
        self.assertEqual(generate_method_ids(format_service("Shard", "Refund", "Credit", "Debit")),
                         expected | {"bank.Shard/Refund": 34092})

    def test_rejects_an_id_collision_in_one_service(self) -> None:
        with self.assertRaisesRegex(GenerationError, "Method774 and .*Method2550 .* method id 36143"):
            generate_method_ids(format_service("Shard", "Method774", "Method2550"))

    def test_rejects_an_id_collision_between_files(self) -> None:
        with self.assertRaisesRegex(GenerationError, "bank.Shard/.* and bank.Audit/.* method id"):
            generate_method_ids(format_service("Shard", "Method84"), format_service("Audit", "Method678"))

    def test_rejects_a_function_name_collision(self) -> None:
        for first, second, function in [("GetURL", "GetUrl", "get_url"),
                                        ("Pay", "PayBlocking", "pay_blocking")]:
            with self.assertRaisesRegex(GenerationError, f"both generate the function {function};"):
                generate_method_ids(format_service("Shard", first, second))

    def test_rejects_a_class_name_collision(self) -> None:
        with self.assertRaisesRegex(GenerationError, "the type bank.ShardClient has the name of a class"):
            generate_method_ids(format_service("Shard", "Debit") + " message ShardClient {}")

    def test_rejects_streaming(self) -> None:
        for prefix in ["Watch(", "returns ("]:
            with self.assertRaisesRegex(GenerationError, "bank.Shard/Watch is a streaming method"):
                generate_method_ids(format_service("Shard", "Watch").replace(prefix, prefix + "stream "))


if __name__ == "__main__":
    unittest.main(argv=sys.argv[:1])
