// A closed loop from one Client to one Server on loopback, with default options apart from Ethernet's MTU. It
// compares raw callbacks with generated stubs and coroutines, and one server thread with several.
#include <crpc/crpc.h>
#include <fmt/format.h>

#include <latch>
#include <random>
#include <thread>

#include "account.crpc.h"
#include "workload/flags.h"
#include "workload/process.h"

namespace call_bench {
namespace {

enum class Style { kRaw, kIdiomatic, kAttachment };

struct Settings {
  std::vector<int> cpus = ledger::list_allowed_cpus();
  crpc::Duration duration = std::chrono::seconds(1);
  crpc::Duration handler_time{};
  Style style = Style::kRaw;
  std::size_t depth = 512;
  std::size_t session_count = 1;
  std::size_t request_bytes = 0;
  std::size_t response_bytes = 0;
  std::size_t server_thread_count = 1;
  std::optional<std::uint32_t> slot_count;
};

constexpr crpc::MethodId kRawMethod = 1;
constexpr crpc::Tuning kTuning{.mtu = 1500};
/// A longer attachment is verified at its two ends only, so that the comparison is not of memcmp.
constexpr std::size_t kVerifiedBytes = 512;
/// A longer raw message is passed as a Buffer.
constexpr std::size_t kMaxCopiedBytes = 4096;

/// These precede the attachment in a raw message.
struct RawDebit {
  std::uint64_t sequence;
  std::uint32_t account;
  std::int32_t cents;
};
struct RawReceipt {
  std::uint64_t sequence;
  std::int64_t balance;
};
static_assert(sizeof(RawDebit) == sizeof(RawReceipt));

crpc::TimePoint get_time() { return std::chrono::steady_clock::now(); }

std::string make_attachment(std::size_t size) {
  std::string attachment(size, '\0');
  std::generate(attachment.begin(), attachment.end(), std::minstd_rand(size + 1));
  return attachment;
}

bool is_same_attachment(std::string_view actual, std::string_view expected) {
  if (expected.size() <= 2 * kVerifiedBytes) return actual == expected;
  return actual.size() == expected.size() && actual.starts_with(expected.substr(0, kVerifiedBytes)) &&
         actual.ends_with(expected.substr(expected.size() - kVerifiedBytes));
}

template <class Header>
void write_message(std::byte* output, const Header& header, std::string_view attachment) {
  std::memcpy(output, &header, sizeof(header));
  std::memcpy(output + sizeof(header), attachment.data(), attachment.size());
}

/// Returns the attachment, or nothing if `message` is too short.
template <class Header>
std::optional<std::string_view> read_message(crpc::ByteView message, Header& header) {
  if (message.size() < sizeof(header)) return std::nullopt;
  std::memcpy(&header, message.data(), sizeof(header));
  return crpc::as_text(message.subspan(sizeof(header)));
}

/// What both sides know. Each style but kAttachment writes every message afresh from these attachments.
struct Workload {
  explicit Workload(const Settings& settings)
      : request_attachment(make_attachment(settings.request_bytes)),
        response_attachment(make_attachment(settings.response_bytes)),
        handler_time(settings.handler_time) {}

  static RawDebit make_debit(std::uint64_t sequence) {
    return {sequence, static_cast<std::uint32_t>(sequence * 7919 % 10'000'000),
            static_cast<std::int32_t>(sequence % 100'000)};
  }
  static std::int64_t compute_balance(std::uint32_t account, std::int64_t cents) { return account - cents; }

  std::int64_t run_debit(std::uint32_t account, std::int64_t cents, std::string_view attachment) const {
    if (!is_same_attachment(attachment, request_attachment)) throw crpc::Error("a request is wrong");
    if (handler_time > crpc::Duration::zero()) {
      for (const crpc::TimePoint end_time = get_time() + handler_time; get_time() < end_time;) {
      }
    }
    return compute_balance(account, cents);
  }

  bool is_receipt_correct(const RawDebit& debit, const RawReceipt& receipt,
                          std::string_view attachment) const {
    return receipt.sequence == debit.sequence &&
           receipt.balance == compute_balance(debit.account, debit.cents) &&
           is_same_attachment(attachment, response_attachment);
  }

  void handle_raw_call(crpc::ServerCall& call) const {
    RawDebit debit{};
    const std::string_view attachment = read_message(call.request(), debit).value();
    const RawReceipt receipt{debit.sequence, run_debit(debit.account, debit.cents, attachment)};
    call.respond_in_place(sizeof(receipt) + response_attachment.size(), [&](std::span<std::byte> output) {
      write_message(output.data(), receipt, response_attachment);
    });
  }

  crpc::Task<Receipt> debit_account(Debit debit) const {
    Receipt receipt;
    receipt.set_sequence(debit.sequence());
    receipt.set_balance(run_debit(debit.account(), debit.cents(), debit.attachment()));
    if (!response_attachment.empty()) receipt.set_attachment(response_attachment);
    co_return receipt;
  }

  crpc::Task<crpc::WithAttachment<SharedReceipt>> debit_with_attachment(
      crpc::WithAttachment<SharedDebit> request) const {
    const SharedDebit& debit = request.message;
    crpc::WithAttachment response(SharedReceipt(), response_buffer);
    response.message.set_sequence(debit.sequence());
    response.message.set_balance(
        run_debit(debit.account(), debit.cents(), crpc::as_text(request.attachment.get_view())));
    co_return response;
  }

  const std::string request_attachment;
  const std::string response_attachment;
  const crpc::Buffer request_buffer = crpc::Buffer::copy_from(crpc::as_bytes(request_attachment));
  const crpc::Buffer response_buffer = crpc::Buffer::copy_from(crpc::as_bytes(response_attachment));
  const crpc::Duration handler_time;
};

/// Keeps `depth` calls outstanding, all of them on the client's thread.
class ClosedLoop {
 public:
  ClosedLoop(const Settings& settings, const Workload& workload, const std::vector<crpc::Session>& sessions)
      : settings_(settings),
        workload_(workload),
        sessions_(sessions),
        active_callers_(static_cast<std::ptrdiff_t>(settings.depth)) {}

  void start_callers() {
    for (std::size_t index = 0; index < settings_.depth; ++index) {
      const crpc::Session& session = sessions_[index % sessions_.size()];
      if (settings_.style == Style::kRaw) {
        call_with_callback(session);
      } else {
        crpc::spawn_task(settings_.style == Style::kIdiomatic ? await_calls(session)
                                                              : await_calls_with_attachments(session));
      }
    }
  }
  void stop_callers() {
    is_stopping_ = true;
    active_callers_.wait();
  }

  std::uint64_t verified_count = 0;
  std::uint64_t error_count = 0;
  std::uint64_t wrong_count = 0;

 private:
  /// Returns whether the caller continues.
  bool record_result(bool is_ok, bool is_correct) {
    ++(!is_ok ? error_count : is_correct ? verified_count : wrong_count);
    if (!is_stopping_.load(std::memory_order_relaxed)) return true;
    active_callers_.count_down();
    return false;
  }

  void call_with_callback(const crpc::Session& session) {
    const RawDebit debit = Workload::make_debit(++sequence_);
    const auto callback = [this, &session, debit](const crpc::CallResult& result) {
      RawReceipt receipt{};
      const auto attachment = read_message(result.response(), receipt);
      if (record_result(result.is_ok(),
                        attachment && workload_.is_receipt_correct(debit, receipt, *attachment)))
        call_with_callback(session);
    };
    if (const std::size_t size = sizeof(debit) + workload_.request_attachment.size();
        size > kMaxCopiedBytes) {
      const crpc::Buffer request(size);
      write_message(request.data(), debit, workload_.request_attachment);
      session.call(kRawMethod, request, options_, callback);
    } else {
      write_message(small_request_.data(), debit, workload_.request_attachment);
      session.call(kRawMethod, crpc::ByteView(small_request_.data(), size), options_, callback);
    }
  }

  crpc::Task<> await_calls(crpc::Session session) {
    const AccountClient stub(std::move(session));
    Debit request;
    request.set_attachment(workload_.request_attachment);
    for (bool continues = true; continues;) {
      const RawDebit debit = Workload::make_debit(++sequence_);
      request.set_sequence(debit.sequence);
      request.set_account(debit.account);
      request.set_cents(debit.cents);
      const crpc::TypedResult<Receipt> result = co_await stub.debit_account(request);
      const auto is_correct = [&](const Receipt& receipt) {
        return workload_.is_receipt_correct(debit, {receipt.sequence(), receipt.balance()},
                                            receipt.attachment());
      };
      continues = record_result(result.is_ok(), result.is_ok() && is_correct(result.get_response()));
    }
  }

  crpc::Task<> await_calls_with_attachments(crpc::Session session) {
    const SharedAccountClient stub(std::move(session));
    crpc::WithAttachment request(SharedDebit(), workload_.request_buffer);
    for (bool continues = true; continues;) {
      const RawDebit debit = Workload::make_debit(++sequence_);
      request.message.set_sequence(debit.sequence);
      request.message.set_account(debit.account);
      request.message.set_cents(debit.cents);
      const auto result = co_await stub.debit_with_attachment(request);
      const auto is_correct = [&](const crpc::WithAttachment<SharedReceipt>& receipt) {
        return workload_.is_receipt_correct(debit, {receipt.message.sequence(), receipt.message.balance()},
                                            crpc::as_text(receipt.attachment.get_view()));
      };
      continues = record_result(result.is_ok(), result.is_ok() && is_correct(result.get_response()));
    }
  }

  const Settings& settings_;
  const Workload& workload_;
  const std::vector<crpc::Session>& sessions_;
  const crpc::CallOptions options_;
  std::uint64_t sequence_ = 0;
  std::array<std::byte, kMaxCopiedBytes> small_request_{};
  std::atomic<bool> is_stopping_{false};
  std::latch active_callers_;
};

bool run_benchmark(const Settings& settings) {
  const crpc::ClusterKey key = crpc::ClusterKey::generate();
  const Workload workload(settings);
  crpc::Server server(
      {.listen = "127.0.0.1:0",
       .thread_count = settings.server_thread_count,
       .credentials = key,
       .cpus = {settings.cpus.begin() + (settings.cpus.size() > 1 ? 1 : 0), settings.cpus.end()},
       .tuning = kTuning,
       .service_name = crpc::ServiceName::make_unnamed()});
  server.register_method(kRawMethod, [&workload](crpc::ServerCall call) { workload.handle_raw_call(call); });
  AccountService::register_methods(server, workload);
  SharedAccountService::register_methods(server, workload);
  server.start();

  crpc::Client client({.credentials = key, .cpus = {settings.cpus.front()}, .tuning = kTuning});
  crpc::SessionOptions session_options = crpc::kUnnamedSession;
  session_options.slot_count = settings.slot_count.value_or(session_options.slot_count);
  std::vector<crpc::Session> sessions(settings.session_count);
  for (crpc::Session& session : sessions)
    session = client.open_session(server.get_local_address(), session_options);

  ClosedLoop loop(settings, workload, sessions);
  client.run_on_endpoints([&](crpc::Endpoint&, std::size_t) { loop.start_callers(); });
  const auto sample_after = [&](crpc::Duration duration) {
    std::this_thread::sleep_for(duration);
    std::pair<crpc::TimePoint, std::uint64_t> sample;
    client.run_on_endpoints([&](crpc::Endpoint&, std::size_t) {
      sample = {get_time(), loop.verified_count};
    });
    return sample;
  };
  const auto [start_time, start_count] = sample_after(settings.duration / 5);
  const auto [end_time, end_count] = sample_after(settings.duration);
  const std::size_t connection_count = client.list_connections().size();
  loop.stop_callers();
  if (loop.wrong_count > 0) throw crpc::Error(fmt::format("{} responses were wrong", loop.wrong_count));
  fmt::print("calls_per_second={:.0f} errors={} connections={}\n",
             static_cast<double>(end_count - start_count) /
                 std::chrono::duration<double>(end_time - start_time).count(),
             loop.error_count, connection_count);
  return loop.error_count == 0;
}

}  // namespace
}  // namespace call_bench

int main(int argc, char** argv) try {
  using call_bench::Style;
  call_bench::Settings settings;
  CLI::App app("Keeps calls outstanding from one Client to one Server, and verifies every response.");
  ledger::add_parsed_flag(app, "--cpus", settings.cpus, ledger::parse_cpu_list,
                          "CPUs of the client's thread and then of the server's, such as 2-7");
  ledger::add_duration_flag<std::ratio<1>>(app, "--seconds", settings.duration, 0.01, 3600, "Measured time");
  ledger::add_duration_flag<std::micro>(app, "--handler-us", settings.handler_time, 0, 1e6,
                                        "Time of a handler");
  ledger::add_enum_flag(
      app, "--style", settings.style,
      {{"raw", Style::kRaw}, {"idiomatic", Style::kIdiomatic}, {"attachment", Style::kAttachment}},
      "Bytes with callbacks, generated stubs with coroutines on both sides, or those with a crpc_attachment "
      "field");
  ledger::add_number_flag(app, "--depth", settings.depth, 1, 1 << 18, "Outstanding calls in total");
  ledger::add_number_flag(app, "--sessions", settings.session_count, 1, 4096,
                          "Sessions that share the calls");
  ledger::add_number_flag(app, "--request-bytes", settings.request_bytes, 0, 8 << 20,
                          "Attachment of a request");
  ledger::add_number_flag(app, "--response-bytes", settings.response_bytes, 0, 8 << 20,
                          "Attachment of a response");
  ledger::add_number_flag(app, "--server-threads", settings.server_thread_count, 1, 256,
                          "Threads of the Server");
  app.add_option("--slots", settings.slot_count, "SessionOptions::slot_count instead of its default");
  CLI11_PARSE(app, argc, argv);
  return call_bench::run_benchmark(settings) ? 0 : 1;
} catch (const std::exception& error) {
  fmt::print(stderr, "crpc-bench-closed-loop: {}\n", error.what());
  return 2;
}
