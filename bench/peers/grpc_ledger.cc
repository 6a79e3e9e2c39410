// The ledger's calls over gRPC: asynchronous unary calls on raw bytes, one completion queue per thread, the
// minimal filter stack, and no serialization, retries, deadlines or TLS.

#include <fmt/format.h>
#include <grpcpp/create_channel_posix.h>
#include <grpcpp/generic/generic_stub.h>
#include <grpcpp/grpcpp.h>

#include <list>
#include <variant>

#include "crpc/address.h"
#include "ledger_service.h"
#include "peer_program.h"
#include "pinned_threads.h"

namespace bench {
namespace {

enum MethodIndex { kAccountIndex, kBulkIndex };
constexpr std::array kMethodNames = {"/Ledger/Account", "/Ledger/Bulk"};
constexpr int kPostedCallsPerMethod = 256;
constexpr int kMaxEventsPerPoll = 64;
constexpr std::pair<const char*, int> kChannelArguments[] = {
    {GRPC_ARG_MINIMAL_STACK, 1},
    {GRPC_ARG_ENABLE_RETRIES, 0},
    {GRPC_ARG_ENABLE_CHANNELZ, 0},
    {GRPC_ARG_MAX_RECEIVE_MESSAGE_LENGTH, ledger::kMaxMessageBytes},
    {GRPC_ARG_HTTP2_STREAM_LOOKAHEAD_BYTES, 8 << 20}};

std::span<std::byte> get_slice_bytes(const grpc::Slice& slice) {
  return {reinterpret_cast<std::byte*>(const_cast<std::uint8_t*>(slice.begin())), slice.size()};
}

/// Shares the bytes of `buffer` without a copy.
grpc::Slice wrap_buffer(const crpc::Buffer& buffer) {
  return {buffer.data(), buffer.size(), [](void* owner) { delete static_cast<crpc::Buffer*>(owner); },
          new crpc::Buffer(buffer)};
}

/// Copies only if `buffer` has several slices.
grpc::Slice flatten_buffer(const grpc::ByteBuffer& buffer) {
  grpc::Slice slice;
  return buffer.TrySingleSlice(&slice).ok() || buffer.DumpToSingleSlice(&slice).ok() ? slice : grpc::Slice();
}

struct QueueEvent {
  void* tag = nullptr;
  bool is_ok = false;
};

std::optional<QueueEvent> poll_queue(grpc::CompletionQueue& queue) {
  QueueEvent event;
  const auto status = queue.AsyncNext(&event.tag, &event.is_ok, gpr_time_0(GPR_CLOCK_MONOTONIC));
  return status == grpc::CompletionQueue::GOT_EVENT ? std::optional(event) : std::nullopt;
}

/// What protoc generates for a service with two raw asynchronous methods.
class RawService final : public grpc::Service {
 public:
  RawService() {
    for (const MethodIndex index : {kAccountIndex, kBulkIndex}) {
      AddMethod(new grpc::internal::RpcServiceMethod(kMethodNames[index],
                                                     grpc::internal::RpcMethod::NORMAL_RPC, nullptr));
      MarkMethodRaw(index);
    }
  }
  using grpc::Service::RequestAsyncUnary;
};

/// Serves one call at a time, alternating between waiting for a request and sending its response.
class CallSlot {
 public:
  CallSlot(RawService& raw_service, grpc::ServerCompletionQueue& queue, MethodIndex method_index)
      : raw_service_(raw_service), queue_(queue), method_index_(method_index) {
    request_call();
  }

  void handle_event(LedgerService& service, bool is_ok) {
    if (!is_ok || std::exchange(call_->is_answered, true)) {
      request_call();
      return;
    }
    try {
      const grpc::Slice response = build_response(service, get_slice_bytes(flatten_buffer(call_->request)));
      call_->writer.Finish(grpc::ByteBuffer(&response, 1), grpc::Status::OK, this);
    } catch (const crpc::Error& error) {
      call_->writer.FinishWithError({grpc::INVALID_ARGUMENT, error.what()}, this);
    }
  }

 private:
  struct Call {
    grpc::ServerContext context;
    grpc::ByteBuffer request;
    grpc::ServerAsyncResponseWriter<grpc::ByteBuffer> writer{&context};
    bool is_answered = false;
  };

  void request_call() {
    call_ = std::make_unique<Call>();
    raw_service_.RequestAsyncUnary(method_index_, &call_->context, &call_->request, &call_->writer, &queue_,
                                   &queue_, this);
  }

  grpc::Slice build_response(LedgerService& service, crpc::ByteView request) const {
    if (method_index_ == kBulkIndex) {
      return wrap_buffer(service.handle_bulk(request, ledger::verify_message(request)));
    }
    grpc::Slice response;
    service.handle_call(request,
                        [&](std::size_t size) { return get_slice_bytes(response = grpc::Slice(size)); });
    return response;
  }

  RawService& raw_service_;
  grpc::ServerCompletionQueue& queue_;
  MethodIndex method_index_;
  std::unique_ptr<Call> call_;
};

void run_grpc_server(const ServeOptions& options) {
  LedgerService service(options.account_count, options.process.thread_count > 1);
  RawService raw_service;
  grpc::ServerBuilder builder;
  auto address = crpc::Address::resolve(options.listen_address);
  int port = 0;
  builder.AddListeningPort(address.to_string(), grpc::InsecureServerCredentials(), &port);
  builder.RegisterService(&raw_service);
  for (const auto& [name, value] : kChannelArguments) builder.AddChannelArgument(name, value);
  std::vector<std::unique_ptr<grpc::ServerCompletionQueue>> queues(options.process.thread_count);
  for (auto& queue : queues) queue = builder.AddCompletionQueue();
  const std::unique_ptr<grpc::Server> server = builder.BuildAndStart();
  if (!server) throw crpc::Error(fmt::format("cannot listen on {}", options.listen_address));
  address.port = port;
  print_listening(address.to_string());

  std::vector<std::list<CallSlot>> slots(queues.size());
  run_pinned_threads(options.process, [&](std::uint32_t index) {
    for (int count = 0; count < kPostedCallsPerMethod; ++count) {
      slots[index].emplace_back(raw_service, *queues[index], kAccountIndex);
      slots[index].emplace_back(raw_service, *queues[index], kBulkIndex);
    }
    while (!is_stop_requested()) {
      if (const auto event = poll_queue(*queues[index])) {
        static_cast<CallSlot*>(event->tag)->handle_event(service, event->is_ok);
      }
    }
  });
  server->Shutdown(gpr_time_0(GPR_CLOCK_MONOTONIC));
  for (auto& queue : queues) {
    queue->Shutdown();
    for (QueueEvent event; queue->Next(&event.tag, &event.is_ok);) {
    }
  }
  service.print_digest();
}

class GrpcClient final : public PeerClient {
 public:
  /// A channel on an existing socket has no resolver or load balancer and never shares its connection.
  explicit GrpcClient(LoadDriver& driver) : driver_(driver) {
    grpc::ChannelArguments arguments;
    for (const auto& [name, value] : kChannelArguments) arguments.SetInt(name, value);
    for (std::uint32_t index = 0; index < driver.get_connection_count(); ++index) {
      const std::string& address = driver.get_server_address(index);
      descriptors_.push_back(Socket::connect_tcp(address).release_descriptor());
      stubs_.emplace_back(grpc::CreateCustomInsecureChannelFromFd(address, descriptors_.back(), arguments));
    }
  }

  void send_call(std::uint32_t connection_index, const PendingCall& call) override {
    const grpc::Slice request(std::size_t{call.request_bytes});
    ledger::encode_message(call.request, get_slice_bytes(request));
    start_call(connection_index, call, request);
  }

  void send_bulk(std::uint32_t connection_index, const PendingBulk& bulk) override {
    start_call(connection_index, bulk, wrap_buffer(bulk.request->message));
  }

  bool poll_connections(crpc::TimePoint) override {
    for (int count = 0; count < kMaxEventsPerPoll; ++count) {
      const auto event = poll_queue(queue_);
      if (!event) return count > 0;
      const Call& call = *static_cast<Call*>(event->tag);
      report_result(call);
      calls_.erase(call.position);
    }
    return true;
  }

  void abandon_calls() override {
    for (Call& call : calls_) call.context.TryCancel();
    while (!calls_.empty()) poll_connections({});
  }

  PacketCounts count_packets() const override {
    PacketCounts counts;
    for (const int descriptor : descriptors_) counts += read_tcp_counts(descriptor);
    return counts;
  }

 private:
  /// The alternatives are in the order of MethodIndex.
  using Pending = std::variant<PendingCall, PendingBulk>;

  struct Call {
    std::list<Call>::iterator position;
    std::uint32_t connection_index = 0;
    Pending pending;
    grpc::ClientContext context;
    std::unique_ptr<grpc::GenericClientAsyncResponseReader> reader;
    grpc::ByteBuffer response;
    grpc::Status status;
  };

  void start_call(std::uint32_t connection_index, const Pending& pending, const grpc::Slice& request) {
    Call& call = calls_.emplace_front();
    call.position = calls_.begin();
    call.connection_index = connection_index;
    call.pending = pending;
    call.reader = stubs_[connection_index].PrepareUnaryCall(&call.context, method_names_[pending.index()],
                                                            grpc::ByteBuffer(&request, 1), &queue_);
    call.reader->StartCall();
    call.reader->Finish(&call.response, &call.status, &call);
  }

  void report_result(const Call& call) {
    const grpc::Slice slice = flatten_buffer(call.response);
    const crpc::ByteView response = get_slice_bytes(slice);
    const char* error = call.status.error_code() == grpc::CANCELLED ? "timeout" : "grpc_error";
    const auto* small_call = std::get_if<PendingCall>(&call.pending);
    const auto* bulk = std::get_if<PendingBulk>(&call.pending);
    if (small_call != nullptr && call.status.ok()) {
      driver_.complete_call(call.connection_index, *small_call, response, Clock::now());
    } else if (small_call != nullptr) {
      driver_.fail_call(call.connection_index, *small_call, error);
    } else if (call.status.ok()) {
      driver_.complete_bulk(call.connection_index, *bulk, response, ledger::verify_message(response));
    } else {
      driver_.finish_bulk(call.connection_index, *bulk, error);
    }
  }

  LoadDriver& driver_;
  std::array<std::string, 2> method_names_{kMethodNames[kAccountIndex], kMethodNames[kBulkIndex]};
  grpc::CompletionQueue queue_;
  std::vector<int> descriptors_;  ///< Owned by the channels.
  std::vector<grpc::GenericStub> stubs_;
  std::list<Call> calls_;
};

}  // namespace
}  // namespace bench

int main(int argc, char** argv) {
  const auto create_client = [](bench::LoadDriver& driver) {
    return std::make_unique<bench::GrpcClient>(driver);
  };
  return bench::run_peer_program({"The ledger's calls over gRPC", bench::run_grpc_server, create_client},
                                 argc, argv);
}
