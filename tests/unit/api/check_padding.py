"""Checks that Codec clears the padding of TYPE and keeps its values, or rejects it.

Usage: check_padding.py COMPILER TYPE
"""

import subprocess
import sys
import tempfile
from pathlib import Path

INCLUDE_DIRECTORY = Path(__file__).resolve().parents[3] / "include"
SOURCE = """
#include "crpc/typed.h"

struct Empty {};
struct WithConstructor : Empty {
  constexpr WithConstructor() {}
  char kind = 0;
  long cents = 0;
};
struct WithLongArray : Empty {
  char text[2001]{};
  long cents = 0;
};
struct WithNestedClass {
  char kind = 0;
  WithConstructor legs[2];
  long cents = 0;
};
struct Cents {
  template <class Number>
  constexpr Cents(Number number) : value(number) {}
  bool operator==(const Cents&) const = default;
  long value;
};
struct WithConstructorTemplate : Empty {
  char kind = 0;
  Cents cents = 0;
};
template <>
inline constexpr bool crpc::kHasNoPointers<WithConstructor> = true;
template <>
inline constexpr bool crpc::kHasNoPointers<WithLongArray> = true;
template <>
inline constexpr bool crpc::kHasNoPointers<WithConstructorTemplate> = true;

// No member has the stale value, so only padding can.
int main() {
  alignas(MESSAGE) std::byte storage[sizeof(MESSAGE)];
  std::memset(storage, 0xab, sizeof(storage));
  std::byte output[sizeof(MESSAGE)];
  crpc::Codec<MESSAGE>::encode_message(*new (storage) MESSAGE, output);
  for (const std::byte byte : output) {
    if (byte != std::byte{0}) return 1;
  }
  MESSAGE message, decoded;
  message.cents = -250'000;
  crpc::Codec<MESSAGE>::encode_message(message, output);
  return !crpc::Codec<MESSAGE>::decode_message(output, decoded) || decoded.cents != message.cents;
}
"""


def main() -> None:
    compiler, type_name = sys.argv[1:]
    with tempfile.TemporaryDirectory() as directory:
        program = Path(directory) / "encode"
        compilation = subprocess.run(
            [compiler, "-std=c++20", f"-I{INCLUDE_DIRECTORY}", f"-DMESSAGE={type_name}", "-xc++", "-", "-o",
             str(program)], input=SOURCE, text=True, capture_output=True, check=False)
        if compilation.returncode != 0:
            if "kPaddingCannotBeCleared" not in compilation.stderr:
                sys.exit(compilation.stderr)
        elif subprocess.run([program], check=False).returncode != 0:
            sys.exit(f"the encoding of {type_name} contains its padding or loses a value")


if __name__ == "__main__":
    main()
