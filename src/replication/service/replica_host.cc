#include "replication/service/replica_host.h"

#include <thread>

#include "crpc/replication/sharded_session.h"
#include "endpoint/event_loop.h"
#include "replication/disk/data_directory.h"
#include "replication/service/peer_route.h"
#include "replication/wire/client_methods.h"
#include "runtime/thread_group.h"
#include "util/tunable.h"

namespace crpc::replication::detail {
namespace {

constexpr Duration kStoreStartTimeout = std::chrono::seconds(10);
/// With fewer threads, the endpoint threads are saturated before the log thread.
constexpr std::size_t kMinThreadCountForSender = 10;

bool has_sender_thread(const ReplicaOptions& options) {
  return options.server.thread_count >= kMinThreadCountForSender && !TUNE(no_sender, 0);
}

bool is_replication_method(std::uint64_t method) {
  return method >= kGetShardMapMethod && method <= UINT16_MAX;
}

bool is_wildcard(const Address& address) {
  return std::all_of(address.ip.begin() + (address.is_ipv4() ? 12 : 0), address.ip.end(),
                     [](std::uint8_t byte) { return byte == 0; });
}

bool has_local_ip(Address address) {
  address.port = 0;
  try {
    const Endpoint endpoint({.listen = address.to_string(),
                             .credentials = Credentials::make_insecure(),
                             .log = [](LogLevel, std::string_view) {},
                             .service_name = "address-probe"});
    return true;
  } catch (const Error&) {
    return false;
  }
}

class ProcessHost final : public ReplicaHost {
 public:
  ~ProcessHost() override { ProcessHost::stop_log_thread(); }

  // The store may be starting at the same time.
  std::vector<ShardRecord> list_shards(const ReplicaOptions& options) override {
    for (const TimePoint deadline = std::chrono::steady_clock::now() + kStoreStartTimeout;;) {
      try {
        return replication::list_shards(*options.store, std::string(options.server.service_name));
      } catch (const Error&) {
        if (std::chrono::steady_clock::now() >= deadline) throw;
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(200));
    }
  }

  bool is_own_address(const std::string& listen, const Address& address) override {
    if (!listen_address_) listen_address_ = Address::resolve(listen);
    if (address.port != listen_address_->port) return false;
    return is_wildcard(*listen_address_) ? has_local_ip(address) : address.ip == listen_address_->ip;
  }

  void open_endpoints(const ReplicaOptions& options, const ShardRecord& record) override {
    may_busy_poll_ = options.server.tuning.busy_poll;
    on_security_event_ = options.server.on_security_event;
    server_.emplace(make_server_options(options, record));
    ClientOptions log_options = make_log_thread_options(options);
    const std::vector<int>& cpus = options.server.cpus;
    if (has_sender_thread(options) && !cpus.empty())
      log_options.cpus.push_back(cpus[server_->get_thread_count() % cpus.size()]);
    threads_.emplace("Log", has_sender_thread(options) ? 2 : 1, log_options.cpus);
    log_endpoint_ = &add_thread(log_options);
    mailbox_ = std::make_shared<LogMailbox>(*log_endpoint_);
    if (!has_sender_thread(options)) return;
    Endpoint& sender_endpoint = add_thread(log_options);
    sender_.emplace(SenderThread{sender_endpoint, std::make_shared<LogMailbox>(sender_endpoint)});
  }
  Server& get_server() override { return *server_; }
  Endpoint& get_log_endpoint() override { return *log_endpoint_; }
  std::shared_ptr<LogMailbox> get_mailbox() override { return mailbox_; }
  const SenderThread* find_sender_thread() const override { return sender_ ? &*sender_ : nullptr; }
  std::unique_ptr<LogStorage> open_storage(const std::string& directory,
                                           std::function<void()> wake) override {
    return open_log_storage(directory, std::move(wake));
  }

  void start_log_thread() override { threads_->start(); }
  void stop_log_thread() override {
    if (mailbox_) mailbox_->close();
    if (sender_) sender_->mailbox->close();
    if (threads_) threads_->stop();
  }
  void set_busy_poll(bool is_enabled) override {
    if (!may_busy_poll_) return;
    const auto apply_setting = [is_enabled](Endpoint& endpoint) {
      crpc::detail::EventLoop::get_loop(endpoint).set_busy_poll(is_enabled);
    };
    apply_setting(*log_endpoint_);
    if (sender_) sender_->mailbox->post_task([this, apply_setting] { apply_setting(sender_->endpoint); });
    for (std::size_t index = 0; index < server_->get_thread_count(); ++index)
      server_->post_task(index, apply_setting);
  }
  bool is_log_thread_current() const override {
    return std::ranges::any_of(threads_->get_threads(),
                               [](const auto& thread) { return thread->is_current(); });
  }
  bool has_threads() const override { return true; }

  std::uint64_t draw_integer() override {
    return crpc::detail::draw_random<std::uint64_t>(crpc::detail::fill_from_system_entropy);
  }
  LogTime get_wall_time() override { return std::chrono::system_clock::now(); }
  TimePoint get_time() override { return std::chrono::steady_clock::now(); }
  void sleep_for(Duration duration) override { std::this_thread::sleep_for(duration); }

 private:
  Endpoint& add_thread(const ClientOptions& options) {
    EndpointOptions endpoint_options = crpc::detail::make_endpoint_options(
        options, server_->get_thread_count() + threads_->get_threads().size());
    // All datagrams of a replica leave from the IP that it listens on.
    Address address = server_->get_local_address();
    address.port = 0;
    endpoint_options.listen = address.to_string();
    endpoint_options.service_name = kLogServiceName;
    endpoint_options.on_security_event = on_security_event_;
    threads_->add_thread(
        std::make_shared<crpc::detail::EndpointThread>(endpoint_options, crpc::detail::Environment(), 0));
    return threads_->get_threads().back()->get_endpoint();
  }

  std::optional<Address> listen_address_;
  bool may_busy_poll_ = false;
  SecurityEventCallback on_security_event_;
  std::optional<Server> server_;
  /// The log thread, and the sender thread if there is one.
  std::optional<crpc::detail::ThreadGroup> threads_;
  Endpoint* log_endpoint_ = nullptr;
  std::shared_ptr<LogMailbox> mailbox_;
  std::optional<SenderThread> sender_;
};

std::size_t get_log_thread_index(const ReplicaOptions& options) {
  return std::max<std::size_t>(options.server.thread_count, 2) - 1;
}

}  // namespace

std::unique_ptr<ReplicaHost> create_process_host() { return std::make_unique<ProcessHost>(); }

ServerOptions make_server_options(const ReplicaOptions& options, const ShardRecord& record) {
  ServerOptions server = options.server;
  server.thread_count = get_log_thread_index(options) - (has_sender_thread(options) ? 1 : 0);
  server.tuning.busy_poll = false;  // Until it is the primary.
  server.service_name = make_shard_service_name(std::string(options.server.service_name), record.shard_index,
                                                record.shard_count);
  // Replicas and sharded sessions cannot send the metadata that an application's interceptor may require.
  if (server.interceptor) {
    server.interceptor = [interceptor = options.server.interceptor](ServerCall& call) {
      if (!is_replication_method(call.get_method())) interceptor(call);
    };
  }
  return server;
}

ClientOptions make_log_thread_options(const ReplicaOptions& options) {
  const ServerOptions& server = options.server;
  ClientOptions client{.credentials = server.credentials,
                       .limits = server.limits,
                       .tuning = server.tuning,
                       .faults = server.faults,
                       .log = server.log};
  if (!server.cpus.empty()) client.cpus = {server.cpus[get_log_thread_index(options) % server.cpus.size()]};
  client.tuning.busy_poll = false;
  // The pipeline forms the batches.
  client.tuning.max_batch_delay = Duration::zero();
  return client;
}

}  // namespace crpc::replication::detail
