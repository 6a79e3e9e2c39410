#include "commands.h"

#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <boost/algorithm/hex.hpp>
#include <cstdio>
#include <cstring>
#include <iterator>
#include <memory>
#include <sstream>
#include <vector>

#include "crpc/builtin_methods.h"
#include "crpc/endpoint.h"
#include "output.h"

namespace crpc_tool {
namespace {

/// The largest value of Limits::max_message_bytes, so that the server's limit applies.
constexpr std::size_t kMaxMessageBytes = std::size_t{1} << 30;

class ServerConnection {
 public:
  explicit ServerConnection(const Arguments& arguments)
      : endpoint_({.credentials = load_credentials(arguments),
                   .limits = {.max_message_bytes = kMaxMessageBytes},
                   // Results carry their own errors, and tuning advice does not apply to a few calls.
                   .log = [](crpc::LogLevel, std::string_view) {}}),
        session_(endpoint_.open_session(arguments.server,
                                        arguments.service_name.empty()
                                            ? crpc::kUnnamedSession
                                            : crpc::SessionOptions{.service_name = arguments.service_name})),
        options_{.timeout = std::chrono::milliseconds(arguments.timeout_ms), .wait_for_ready = true} {}

  crpc::CallResult call_method(crpc::MethodId method, std::string_view request) {
    return session_.call_blocking(method, crpc::as_bytes(request), options_);
  }

  /// Unlike a sleep, this acknowledges outcomes and answers a drain.
  void run_for(crpc::Duration duration) {
    endpoint_.schedule_task(duration, [this] { endpoint_.stop(); });
    endpoint_.run();
  }

 private:
  crpc::Endpoint endpoint_;
  crpc::Session session_;
  crpc::CallOptions options_;
};

Json describe_result(const crpc::CallResult& result) {
  Json description{{"status", to_string(result.status)}, {"execution", to_string(result.execution)}};
  if (!result.is_ok()) description["error"] = result.get_error_message();
  return description;
}

void print_failure(const Arguments& arguments, const crpc::CallResult& result) {
  if (arguments.prints_json) {
    print_json(describe_result(result));
  } else {
    print_error(fmt::format("{}: {} (execution: {}): {}", escape_line(arguments.server),
                            to_string(result.status), to_string(result.execution),
                            escape_line(result.get_error_message())));
  }
}

struct FileCloser {
  void operator()(std::FILE* file) const { std::fclose(file); }
};

crpc::Error make_file_error(std::string_view action, const std::string& path) {
  return crpc::Error(fmt::format("cannot {} {}: {}", action, path, std::strerror(errno)));
}

std::unique_ptr<std::FILE, FileCloser> open_file(const std::string& path, const char* mode) {
  std::unique_ptr<std::FILE, FileCloser> file(std::fopen(path.c_str(), mode));
  if (!file) throw make_file_error("open", path);
  return file;
}

std::string read_request_file(const std::string& path) {
  // Opening /dev/stdin would fail for a socket, and restart a file at offset 0.
  const auto file = path == "-" ? nullptr : open_file(path, "rb");
  const int descriptor = file ? fileno(file.get()) : STDIN_FILENO;
  const std::string name = file ? path : "standard input";
  std::string request;
  std::vector<char> block(std::size_t{1} << 16);
  while (const ssize_t size = read(descriptor, block.data(), block.size())) {
    if (size < 0) {
      if (errno != EAGAIN && errno != EINTR) throw make_file_error("read", name);
      pollfd input{descriptor, POLLIN, 0};
      poll(&input, 1, -1);
      continue;
    }
    const std::string_view part(block.data(), static_cast<std::size_t>(size));
    if (request.size() + part.size() > kMaxMessageBytes) {
      throw crpc::Error(
          fmt::format("{} exceeds the largest possible request, {} bytes", name, kMaxMessageBytes));
    }
    request += part;
  }
  return request;
}

std::string read_request(const Arguments& arguments) {
  if (!arguments.request_path.empty()) return read_request_file(arguments.request_path);
  if (arguments.request_hex.empty()) return arguments.request_text;
  try {
    return boost::algorithm::unhex(arguments.request_hex);
  } catch (const boost::algorithm::hex_decode_error&) {
    throw crpc::Error(
        fmt::format("--hex needs an even number of hexadecimal digits, but is {}", arguments.request_hex));
  }
}

/// Returns false, and reports why, if the file cannot be written.
bool save_response(const std::string& path, const std::string& response) {
  try {
    const auto file = open_file(path, "wb");
    if (std::fwrite(response.data(), 1, response.size(), file.get()) != response.size() ||
        std::fflush(file.get()) != 0) {
      throw make_file_error("write", path);
    }
    return true;
  } catch (const crpc::Error& error) {
    print_error("the call was executed, and its response goes to standard output: " +
                escape_line(error.what()));
    return false;
  }
}

/// Splits `text` into lines of whitespace-separated fields, and omits comment lines.
std::vector<std::vector<std::string>> split_rows(const std::string& text) {
  std::vector<std::vector<std::string>> rows;
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    std::istringstream fields(line);
    std::vector<std::string> row(std::istream_iterator<std::string>(fields), {});
    if (!row.empty() && !line.starts_with('#')) rows.push_back(std::move(row));
  }
  return rows;
}

Json parse_field(const std::string& field) {
  Json number = Json::parse(field, nullptr, /*allow_exceptions=*/false);
  return number.is_number() ? number : Json(field);
}

Json parse_metrics(const std::string& text) {
  Json metrics = Json::object();
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    const std::size_t separator = line.rfind(' ');  // A label may contain spaces.
    if (!line.starts_with('#') && separator != std::string::npos)
      metrics[line.substr(0, separator)] = parse_field(line.substr(separator + 1));
  }
  return {{"metrics", metrics}};
}

Json parse_connections(const std::string& text) {
  const auto rows = split_rows(text);
  Json connections = Json::array();
  for (std::size_t row_index = 1; row_index < rows.size(); ++row_index) {
    Json& connection = connections.emplace_back();
    for (std::size_t column = 0; column < std::min(rows[0].size(), rows[row_index].size()); ++column) {
      const std::string& field = rows[row_index][column];
      connection[rows[0][column]] = rows[0][column] == "key_name" ? Json(field) : parse_field(field);
    }
  }
  return {{"connections", connections}, {"is_truncated", text.find("\n# ") != std::string::npos}};
}

/// `field` is a list such as "commit=20,handler=1".
Json parse_stages(const std::string& field) {
  Json stages = Json::object();
  std::istringstream entries(field);
  for (std::string name, value; std::getline(entries, name, '=') && std::getline(entries, value, ',');)
    stages[name] = parse_field(value);
  return stages;
}

Json parse_slow_calls(const std::string& text) {
  std::istringstream lines(text);
  std::string line;
  std::getline(lines, line);
  const auto header = split_rows(line);
  Json calls = Json::array();
  while (!header.empty() && std::getline(lines, line)) {
    Json& call = calls.emplace_back();
    std::istringstream fields(line);
    for (const std::string& column : header[0]) {
      std::string field;
      column == "method_name" ? std::getline(fields.ignore(), field) : fields >> field;
      // A method id stays text, because many JSON readers round a number of 64 bits.
      const bool is_number = column == "calls" || column == "latency_us";
      call[column] = column == "stages_us" ? parse_stages(field)
                     : is_number           ? parse_field(field)
                                           : Json(field);
    }
  }
  return {{"slow_calls", calls}};
}

}  // namespace

crpc::Credentials load_credentials(const Arguments& arguments) {
  if (arguments.is_insecure) return crpc::Credentials::make_insecure();
  if (arguments.key_path.empty()) throw crpc::Error("either --key-file FILE or --insecure is required");
  return crpc::Credentials::load_file(arguments.key_path);
}

ExitCode run_ping(const Arguments& arguments) {
  ServerConnection connection(arguments);
  const std::string request(arguments.ping_bytes, 'p');
  ExitCode exit_code = kSuccess;
  for (std::uint32_t index = 0; index < arguments.ping_count; ++index) {
    if (index != 0) connection.run_for(std::chrono::milliseconds(arguments.ping_interval_ms));
    const auto start_time = std::chrono::steady_clock::now();
    const crpc::CallResult result = connection.call_method(crpc::kPingMethod, request);
    const std::chrono::duration<double, std::micro> latency = std::chrono::steady_clock::now() - start_time;
    const bool is_alive = result.is_ok() || result.status == crpc::Status::kUnknownMethod;
    if (!is_alive) exit_code = kCallFailed;
    if (arguments.prints_json) {
      Json report{{"sequence", index + 1}, {"is_alive", is_alive}, {"latency_us", latency.count()}};
      report.update(describe_result(result));
      print_json(report);
    } else if (is_alive) {
      print_line(fmt::format("reply from {}: sequence={} time={:.1f} us{}", escape_line(arguments.server),
                             index + 1, latency.count(),
                             result.is_ok() ? "" : " (an endpoint without built-in methods)"));
    } else {
      print_failure(arguments, result);
    }
    if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) break;
  }
  return exit_code;
}

ExitCode run_call(const Arguments& arguments) {
  // Unlike the built-in methods of the other commands, a call can have an effect on the wrong server.
  if (arguments.service_name.empty() && !arguments.accepts_any_service)
    throw crpc::Error("either --service NAME or --any-service is required");
  const std::string request = read_request(arguments);
  ServerConnection connection(arguments);
  // An unwritable path is reported before the call has an effect. Appending keeps the old content.
  const auto response_file =
      arguments.response_path.empty() ? nullptr : open_file(arguments.response_path, "ab");

  const crpc::CallResult result = connection.call_method(arguments.method, request);
  if (!result.is_ok()) {
    print_failure(arguments, result);
    return result.execution == crpc::Execution::kUnknown ? kOutcomeUnknown : kCallFailed;
  }
  const std::string response(crpc::as_text(result.response()));
  const bool is_saved = response_file && save_response(arguments.response_path, response);
  if (arguments.prints_json) {
    Json report = describe_result(result);
    report["response_bytes"] = response.size();
    if (!is_saved) {
      report["response_text"] = response;
      report["response_hex"] = boost::algorithm::hex_lower(response);
    }
    print_json(report);
  } else if (!is_saved) {
    print_lines(response);
  }
  return response_file && !is_saved ? kCallFailed : kSuccess;
}

ExitCode run_stats(const Arguments& arguments) {
  struct View {
    crpc::MethodId method;
    Json (*parse_text)(const std::string& text);
    void (*print_text)(const std::string& text);
  } view{crpc::kStatisticsMethod, parse_metrics, print_metrics};
  if (arguments.lists_connections) view = {crpc::kConnectionsMethod, parse_connections, print_lines};
  if (arguments.lists_slow_calls) view = {crpc::kSlowCallsMethod, parse_slow_calls, print_lines};
  const crpc::CallResult result = ServerConnection(arguments).call_method(view.method, "");
  if (!result.is_ok()) {
    print_failure(arguments, result);
    return kCallFailed;
  }
  const std::string text(crpc::as_text(result.response()));
  if (arguments.prints_json) {
    Json report = describe_result(result);
    report.update(view.parse_text(text));
    print_json(report);
  } else {
    view.print_text(text);
  }
  return kSuccess;
}

ExitCode run_keygen(const Arguments& arguments) {
  crpc::ClusterKey key = crpc::ClusterKey::generate();
  key.name = arguments.key_name;
  key.save_file(arguments.key_path);
  if (arguments.prints_json) {
    print_json({{"status", "ok"}, {"key_file", arguments.key_path}});
  } else {
    print_line("created " + escape_line(arguments.key_path));
  }
  return kSuccess;
}

}  // namespace crpc_tool
