"""Runs protoc-gen-crpc on .proto files. Usage: plugin_test.py PROTOC PLUGIN COMPILER [COMPILER_OPTION...]"""

import re
import subprocess
import sys
import tempfile
import unittest
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path


class GenerationError(Exception):
    pass


def format_service(name: str, *methods: str) -> str:
    calls = "".join(f"rpc {method}({name}Message) returns ({name}Message);" for method in methods)
    return f'syntax = "proto3"; package bank; message {name}Message {{}} service {name} {{ {calls} }}'


@contextmanager
def generate_stubs(*sources: str) -> Iterator[Path]:
    """Runs protoc once on `sources`, and yields the directory of its output."""
    with tempfile.TemporaryDirectory() as directory:
        names = [f"file{index}.proto" for index in range(len(sources))]
        for name, source in zip(names, sources):
            Path(directory, name).write_text(source)
        command = [sys.argv[1], f"--plugin=protoc-gen-crpc={sys.argv[2]}", "--crpc_out=.", "--cpp_out=.",
                   *names]
        process = subprocess.run(command, cwd=directory, capture_output=True, text=True)
        if process.returncode != 0:
            raise GenerationError(process.stderr)
        yield Path(directory)


def run_compiler(directory: Path, program: str, *options: str) -> str:
    """Compiles `program` after the stubs of the first source, with the extensions that CMake enables."""
    command = [*sys.argv[3:], "-std=gnu++20", "-O2", f"-I{Path(__file__).resolve().parents[4]}/include",
               f"-I{directory}", *options, "-xc++", "-"]
    return subprocess.run(command, input='#include "file0.crpc.h"\n' + program, stdout=subprocess.PIPE,
                          text=True, check=True).stdout


def generate_method_ids(*sources: str) -> dict[str, int]:
    """Returns the id of each method by its full name."""
    with generate_stubs(*sources) as directory:
        text = "".join(path.read_text() for path in directory.glob("*.crpc.h"))
    return {name: int(number) for number, name in re.findall(r'\{(\d+)U, "(.*)"\}', text)}


class PluginTest(unittest.TestCase):
    def test_ids_do_not_depend_on_order_or_other_methods(self) -> None:
        expected = {"bank.Shard/Debit": 14074753391783494236, "bank.Shard/Credit": 2014348469239907363}
        self.assertEqual(generate_method_ids(format_service("Shard", "Debit", "Credit")), expected)
        self.assertEqual(generate_method_ids(format_service("Shard", "Refund", "Credit", "Debit")),
                         expected | {"bank.Shard/Refund": 8902557546501923596})

    def test_methods_may_have_the_names_of_macros_and_keywords(self) -> None:
        with generate_stubs(format_service("Shard", "Debit")) as directory:
            definitions = run_compiler(directory, "", "-E", "-dM")
        macros = re.findall(r"^#define ([a-z][a-z0-9_]*)\b", definitions, re.MULTILINE)
        macros = [name for name in macros if not name.startswith("file0")]  # The include guard.
        self.assertIn("linux", macros)
        names = [name.capitalize() for name in [*macros, "typeof", "delete", "co_await", "session_"]]
        with generate_stubs(format_service("Shard", *names)) as directory:
            run_compiler(directory, "auto call(bank::ShardClient& shard) { return shard.linux_({}); }",
                         "-fsyntax-only")

    def test_accepts_editions(self) -> None:
        version = subprocess.check_output([sys.argv[1], "--version"], text=True).split()[1]
        if int(version.split(".")[0]) < 32:
            self.skipTest(f"protoc {version} lacks edition 2024; see tests/process/dependencies/run")
        for edition in 2023, 2024:
            source = format_service("Shard", "Debit").replace('syntax = "proto3"', f'edition = "{edition}"')
            with generate_stubs(source) as directory:
                run_compiler(directory,
                             "static_assert(bank::ShardService::kDebit.id == 14074753391783494236U);",
                             "-fsyntax-only")

    def test_rejects_a_name_that_the_compiler_reserves(self) -> None:
        with self.assertRaisesRegex(GenerationError, "bank.Shard/__Asm starts with two underscores"):
            generate_method_ids(format_service("Shard", "__Asm"))

    def test_names_whose_short_hashes_collide_get_different_ids(self) -> None:
        method_ids = generate_method_ids(format_service("Shard", "Method774", "Method2550"))
        self.assertEqual(len(set(method_ids.values())), 2)

    def test_rejects_a_function_name_collision(self) -> None:
        for first, second, function in [("GetURL", "GetUrl", "get_url"),
                                        ("Pay", "PayBlocking", "pay_blocking")]:
            with self.assertRaisesRegex(GenerationError, f"both generate the function {function};"):
                generate_method_ids(format_service("Shard", first, second))

    def test_rejects_a_class_name_collision(self) -> None:
        with self.assertRaisesRegex(GenerationError, "the type bank.ShardClient has the name of a class"):
            generate_method_ids(format_service("Shard", "Debit") + " message ShardClient {}")

    def test_rejects_an_attachment_that_is_not_one_bytes_field(self) -> None:
        for field in ["string crpc_attachment = 1;", "repeated bytes crpc_attachment = 1;",
                      "oneof kind { bytes crpc_attachment = 1; }"]:
            with self.assertRaisesRegex(GenerationError, "Blob.crpc_attachment must have the type bytes"):
                generate_method_ids(format_service("Shard", "Debit") + f" message Blob {{ {field} }}"
                                    " service Blobs { rpc Put(Blob) returns (Blob); }")

    def test_omits_a_streaming_method(self) -> None:
        expected_ids = generate_method_ids(format_service("Shard", "Debit"))
        for prefix in ["Watch(", "returns ("]:
            text = format_service("Shard", "Watch", "Debit").replace(prefix, prefix + "stream ", 1)
            self.assertEqual(generate_method_ids(text), expected_ids)


if __name__ == "__main__":
    unittest.main(argv=sys.argv[:1])
