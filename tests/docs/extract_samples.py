"""Writes each C++ code block of some Markdown pages as the body of a coroutine."""

import argparse
import json
import re
from pathlib import Path


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_path", type=Path)
    parser.add_argument("pages", type=Path, nargs="+")
    arguments = parser.parse_args()

    definitions = ['#include "sample_context.h"']
    for page in arguments.pages:
        text = page.read_text(encoding="utf-8")
        for block in re.finditer(r"^```cpp\n(.*?)^```", text, re.MULTILINE | re.DOTALL):
            line_number = text.count("\n", 0, block.start(1)) + 1
            definitions.append(
                f"crpc::Task<> run_sample_{len(definitions)}() {{\n"
                f"#line {line_number} {json.dumps(page.name)}\n{block[1]}co_return;\n}}"
            )
    arguments.output_path.write_text("\n\n".join(definitions) + "\n", encoding="utf-8")


if __name__ == "__main__":
    main()
