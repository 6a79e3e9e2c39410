#include "crpc/credentials.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <cerrno>
#include <charconv>
#include <cstdio>
#include <memory>
#include <sstream>
#include <system_error>

#include "crpc/types.h"
#include "util/entropy.h"
#include "util/file_descriptor.h"
#include "util/hex_text.h"

namespace crpc {
namespace {

constexpr std::size_t kKeyDigits = 2 * sizeof(ClusterKey::bytes);
constexpr std::size_t kMaxKeyFileBytes = 65536;
constexpr mode_t kKeyFileMode = 0600;
/// Less than kKeyDigits, so that a second key on a line cannot become a name and appear in metrics.
constexpr std::size_t kMaxNameBytes = 63;
constexpr std::string_view kWhitespace = " \t\r\n";

[[noreturn]] void throw_file_error(std::string_view action, const std::string& path, int error_number) {
  throw Error(fmt::format("cannot {} key file '{}': {}", action, path,
                          std::generic_category().message(error_number)));
}

std::string_view trim_whitespace(std::string_view text) {
  const std::size_t first = text.find_first_not_of(kWhitespace);
  if (first == std::string_view::npos) return {};
  return text.substr(first, text.find_last_not_of(kWhitespace) - first + 1);
}

/// Stops after the first byte beyond kMaxKeyFileBytes. `path` may name a pipe, which has no size.
std::string read_key_file(const std::string& path) {
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(std::fopen(path.c_str(), "re"), std::fclose);
  if (!file) throw_file_error("open", path, errno);
  struct stat status {};
  if (fstat(fileno(file.get()), &status) != 0) throw_file_error("inspect", path, errno);
  if ((S_ISREG(status.st_mode) || S_ISFIFO(status.st_mode)) && (status.st_mode & S_IWOTH) != 0) {
    throw Error(
        fmt::format("key file '{}' has mode {:04o}, so any user can add a key to it; check its content, "
                    "and remove that permission with chmod o-w",
                    path, status.st_mode & ALLPERMS));
  }
  std::string text(kMaxKeyFileBytes + 1, '\0');
  text.resize(std::fread(text.data(), 1, text.size(), file.get()));
  if (std::ferror(file.get()) != 0) throw_file_error("read", path, errno);
  return text;
}

/// Returns `text` with LF line endings and without its byte order mark. Errors name `source`.
std::string normalize_key_text(std::string text, std::string_view source) {
  if (text.size() > kMaxKeyFileBytes) {
    throw Error(fmt::format("{} is larger than the limit of {} bytes", source, kMaxKeyFileBytes));
  }
  if (text.starts_with("\xFF\xFE") || text.starts_with("\xFE\xFF")) {
    throw Error(fmt::format("{} is encoded as UTF-16; save it as ASCII or UTF-8", source));
  }
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
  boost::replace_all(text, "\r\n", "\n");
  std::replace(text.begin(), text.end(), '\r', '\n');
  return text;
}

/// A `#` inside a word starts no comment: "team#1" and "team#2" must not both become "team".
std::string_view remove_comment(std::string_view line) {
  return line.substr(0, line.starts_with('#') ? 0 : std::min(line.find(" #"), line.find("\t#")));
}

ClusterKey parse_key_line(std::string_view line) {
  const std::size_t key_end = line.find_first_of(kWhitespace, line.find_first_not_of(kWhitespace));
  ClusterKey key = ClusterKey::parse_hex(line.substr(0, key_end));
  if (key_end != std::string_view::npos) key.name = trim_whitespace(line.substr(key_end));
  return key;
}

void validate_key(const ClusterKey& key) {
  if (!key.is_parsed && key.bytes == ClusterKey().bytes)
    throw Error(
        "the cluster key is all zeros, as by default: use ClusterKey::generate, parse_hex or a key file");
  if (!key.name.empty()) validate_key_name(key.name);
}

}  // namespace

void validate_key_name(std::string_view name) {
  if (name.empty() || name.size() > kMaxNameBytes)
    throw Error(fmt::format("the key name has {} bytes; expected 1 to {}", name.size(), kMaxNameBytes));
  const std::size_t invalid_index =
      name.find_first_not_of("abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789._-:/@");
  if (invalid_index != std::string_view::npos) {
    throw Error(fmt::format("character {} of the key name is not an ASCII letter, a digit or one of ._-:/@",
                            invalid_index + 1));
  }
}

ClusterKey ClusterKey::generate() {
  ClusterKey key;
  detail::fill_from_system_entropy(key.bytes);
  return key;
}

ClusterKey ClusterKey::parse_hex(std::string_view text) {
  const std::string_view digits = trim_whitespace(text);
  const std::size_t invalid_index = digits.find_first_not_of("0123456789abcdefABCDEF");
  if (invalid_index != std::string_view::npos) {
    throw Error(fmt::format("the cluster key has a character that is not a hexadecimal digit at column {}",
                            &digits[invalid_index] - text.data() + 1));
  }
  if (digits.size() != kKeyDigits) {
    throw Error(
        fmt::format("the cluster key has {} hexadecimal digits; expected {}", digits.size(), kKeyDigits));
  }
  ClusterKey key{.is_parsed = true};
  for (std::size_t index = 0; index < key.bytes.size(); ++index) {
    const char* pair = &digits[2 * index];
    unsigned char value = 0;
    std::from_chars(pair, pair + 2, value, 16);
    key.bytes[index] = std::byte{value};
  }
  return key;
}

void ClusterKey::save_file(const std::string& path) const {
  validate_key(*this);
  const std::string line = fmt::format("{}{}{}\n", detail::format_hex(bytes), name.empty() ? "" : " ", name);
  const detail::FileDescriptor file(
      open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, kKeyFileMode));
  if (!file.is_open()) throw_file_error("create", path, errno);
  // fchmod restores the bits that the umask removed.
  if (fchmod(file.get(), kKeyFileMode) != 0 || dprintf(file.get(), "%s", line.c_str()) < 0 ||
      fsync(file.get()) != 0) {
    const int error_number = errno;
    unlink(path.c_str());
    throw_file_error("write", path, error_number);
  }
}

void Credentials::add_key(const ClusterKey& key) {
  validate_key(key);
  for (const ClusterKey& other : keys_) {
    if (other.bytes == key.bytes && other.name != key.name)
      throw Error(fmt::format("one key is listed under two names, '{}' and '{}'", other.name, key.name));
  }
  keys_.push_back(key);
}

Credentials Credentials::parse_keys(std::string text, std::string_view source) {
  std::istringstream lines(normalize_key_text(std::move(text), source));
  Credentials credentials;
  std::string line;
  for (std::size_t line_number = 1; std::getline(lines, line); ++line_number) {
    const std::string_view content = remove_comment(line);
    if (trim_whitespace(content).empty()) continue;
    try {
      credentials.add_key(parse_key_line(content));
    } catch (const Error& error) {
      throw Error(fmt::format("{}, line {}: {}", source, line_number, error.what()));
    }
  }
  if (credentials.get_keys().empty()) {
    throw Error(
        fmt::format("{} contains no key; expected {} hexadecimal digits per line", source, kKeyDigits));
  }
  return credentials;
}

Credentials Credentials::load_file(const std::string& path) {
  return parse_keys(read_key_file(path), fmt::format("key file '{}'", path));
}

Credentials Credentials::parse_text(std::string_view text) {
  return parse_keys(std::string(text.substr(0, kMaxKeyFileBytes + 1)), "the key text");
}

}  // namespace crpc
