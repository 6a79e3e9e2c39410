"""Checks the links of the Markdown pages, and compares the reference tables with the public headers."""

import re
import unittest
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
PAGE_DIRECTORIES = ("apps", "bench", "docs", "examples", "journal", "src", "tests", "tools")
# The sections of docs/configuration.md that describe one struct each, and the header of that struct.
OPTION_HEADERS = {
    "Limits": "options.h",
    "Tuning": "options.h",
    "SessionOptions": "call_options.h",
    "CallOptions": "call_options.h",
    "MethodOptions": "method_options.h",
    "RetryOptions": "retry.h",
    "ReplicaOptions": "replication/replica.h",
    "ShardedSessionOptions": "replication/sharded_session.h",
    "StreamOptions": "stream_writer.h",
    "StreamLimits": "stream_handler.h",
    "FaultOptions": "fault_options.h",
}


def read_file(path: str | Path) -> str:
    return (ROOT / path).read_text(encoding="utf-8")


def read_prose(page: Path) -> str:
    return re.sub(r"^```.*?^```", "", read_file(page), flags=re.MULTILINE | re.DOTALL)


def list_anchors(page: Path) -> list[str]:
    headings = re.findall(r"^#+ (.*)", read_prose(page), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def list_broken_links(page: Path) -> list[str]:
    broken_links = []
    for link in re.findall(r"\]\(([^):\s]+)\)", re.sub(r"`[^`]*`", "", read_prose(page))):
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            broken_links.append(f"{page.relative_to(ROOT)}: {link}")
    return broken_links


def read_section(page: str, heading: str) -> str:
    return read_file(f"docs/{page}").split(f"\n## {heading}\n")[1].split("\n## ")[0]


def list_row_names(section: str) -> list[str]:
    """Returns the identifiers in the first column of the tables of `section`."""
    names = re.findall(r"`(\w+)`", " ".join(re.findall(r"^\|([^|]*)", section, re.MULTILINE)))
    return list(dict.fromkeys(names))


def list_members(header: str, struct: str) -> list[str]:
    body = read_file(f"include/crpc/{header}").split(f"struct {struct} {{")[1].split("\n};")[0]
    names = re.findall(r"^  \w[^=\n]* (\w+)(?: = |\{|;)", body, re.MULTILINE)
    return [name for name in names if name != "const"]


def list_enumerator_names(source: str) -> set[str]:
    """Returns the strings of the first array in `source`."""
    return set(re.findall(r'"(\w+)"', read_file(source).split("std::array")[1].split("};")[0]))


class DocsTest(unittest.TestCase):
    maxDiff = None

    def test_relative_links_resolve(self) -> None:
        pages = list(ROOT.glob("*.md"))
        for directory in PAGE_DIRECTORIES:
            pages += (ROOT / directory).rglob("*.md")
        self.assertEqual([link for page in pages for link in list_broken_links(page)], [])

    def test_journal_indexes_link_every_entry(self) -> None:
        for directory in (ROOT / "journal", ROOT / "journal/bugs"):
            linked_names = set(re.findall(r"\]\(([\w.-]+)\)", read_file(directory / "README.md")))
            self.assertEqual({page.name for page in directory.glob("*.md")} - linked_names, {"README.md"})

    def test_pages_name_the_current_version(self) -> None:
        version = re.findall(r"project\(crpc VERSION (\S+)", read_file("CMakeLists.txt"))[0]
        self.assertEqual(re.findall(r"^## (\d.*)", read_file("CHANGELOG.md"), re.MULTILINE)[0], version)
        self.assertIn(f"crpc@v{version} ", read_file("docs/go.md"))
        self.assertIn(f"find_package(crpc {version.rpartition('.')[0]} ", read_file("docs/installation.md"))

    def test_configuration_lists_exactly_the_options_in_declaration_order(self) -> None:
        for struct, header in OPTION_HEADERS.items():
            with self.subTest(struct):
                section = read_section("configuration.md", struct)
                self.assertEqual(list_row_names(section), list_members(header, struct))
        section = read_section("configuration.md", "EndpointOptions, ServerOptions and ClientOptions")
        row_names = list_row_names(section)
        structs = {"EndpointOptions": "options.h", "ServerOptions": "server.h", "ClientOptions": "client.h"}
        member_lists = [list_members(header, struct) for struct, header in structs.items()]
        self.assertEqual(set(row_names), set().union(*member_lists))
        for members in member_lists:
            self.assertEqual([name for name in row_names if name in members], members)

    def test_metrics_lists_exactly_those_of_endpoints(self) -> None:
        expected_names = set(re.findall(r"^  X\((\w+),", read_file("include/crpc/statistics.h"), re.M))
        expected_names = {name.replace("_nanoseconds", "_seconds") for name in expected_names}
        histograms = re.findall(r'write_histogram\("(\w+)"', read_file("src/api/prometheus.cc"))
        expected_names |= {f"{name}_seconds" for name in histograms}
        rows = re.findall(r"^\|.*", read_section("metrics.md", "Servers and clients"), re.MULTILINE)
        self.assertEqual(set(re.findall(r"`(\w+)`", " ".join(rows))), expected_names)

    def test_metrics_lists_exactly_those_of_replicas(self) -> None:
        header = read_file("include/crpc/replication/replica_status.h")
        expected_names = {"commit_latency_seconds", *re.findall(r"^  X\((\w+),", header, re.MULTILINE)}
        expected_names = {name.replace("_nanoseconds", "_seconds") for name in expected_names}
        rows = re.findall(r"^\|.*", read_section("metrics.md", "Replicas"), re.MULTILINE)
        self.assertEqual(set(re.findall(r"`(\w+)`", " ".join(rows))), expected_names)

    def test_readme_has_the_compiled_counter(self) -> None:
        self.assertIn(read_section("replication.md", "A counter").split("```")[1], read_file("README.md"))

    def test_troubleshooting_lists_exactly_the_error_statuses(self) -> None:
        section = read_section("troubleshooting.md", "Error statuses")
        self.assertEqual(set(list_row_names(section)), list_enumerator_names("src/api/status.cc") - {"ok"})

    def test_troubleshooting_lists_exactly_the_bottlenecks(self) -> None:
        names = set(list_row_names(read_section("troubleshooting.md", "The connection dump")))
        self.assertEqual(names - {"limited_by"}, list_enumerator_names("src/api/connection_info.cc"))

    def test_readme_lists_exactly_the_known_issue_tests(self) -> None:
        sources = "".join(read_file(path) for path in (ROOT / "tests").rglob("*.cc"))
        test_names = set(re.findall(r"^TEST\w*\(KnownIssue\w*,\s+(\w+)\)", sources, re.MULTILINE))
        sources = "".join(read_file(path) for path in (ROOT / "tests").rglob("*_test.py"))
        test_names |= set(re.findall(r"^def (test_known_issue_\w+)", sources, re.MULTILINE))
        section = read_file("README.md").split("\n## Known issues\n")[1].split("\n## ")[0]
        last_cells = " ".join(re.findall(r"([^|]*)\|$", section, re.MULTILINE))
        self.assertEqual(set(re.findall(r"`(\w+)`", last_cells)), test_names)

    def test_every_c_function_that_returns_an_error_is_nodiscard(self) -> None:
        declarations = re.findall(r"^(\w+ )?crpc_error\* (\w+)\(", read_file("include/crpc/crpc_c.h"), re.M)
        self.assertIn(("CRPC_NODISCARD ", "crpc_session_call"), declarations)
        self.assertEqual([name for attribute, name in declarations if attribute != "CRPC_NODISCARD "], [])


if __name__ == "__main__":
    unittest.main()
