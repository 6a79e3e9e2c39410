#include "handles.h"

#include <unistd.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "replication/client/sharded_opening.h"

namespace crpc::python {
namespace {

/// Bounds the reaction time to Ctrl-C. EINTR would not do: a signal can be delivered to another thread, or
/// just before the wait begins.
constexpr Duration kSignalCheckInterval = std::chrono::milliseconds(20);

/// Releases the GIL for its lifetime.
class GilRelease {
 public:
  GilRelease() = default;
  GilRelease(const GilRelease&) = delete;
  GilRelease& operator=(const GilRelease&) = delete;
  ~GilRelease() {
    try {
      PyEval_RestoreThread(thread_state_);
    } catch (...) {
      // A finalizing interpreter ends daemon threads here with pthread_exit. With py::gil_scoped_release the
      // stack unwinding would abort the process. The thread blocks instead, as it does from Python 3.14 on.
      while (true) pause();
    }
  }

 private:
  PyThreadState* thread_state_ = PyEval_SaveThread();
};

std::vector<std::weak_ptr<ClientHandle>> open_clients;

/// See ResultHandle::wait_until_ready. A signal handler may fork, so each iteration checks the process.
bool wait_interruptibly(const ClientHandle& client, PendingResult& result, Duration timeout) {
  const TimePoint start_time = std::chrono::steady_clock::now();
  for (client.check_process(); !result.is_ready(); client.check_process()) {
    if (PyErr_CheckSignals() != 0) throw py::error_already_set();
    const Duration elapsed = std::chrono::steady_clock::now() - start_time;
    if (elapsed >= timeout) return false;
    const GilRelease gil_release;
    result.wait_for(std::min(timeout - elapsed, kSignalCheckInterval));
  }
  return true;
}

}  // namespace

ServerName resolve_seeds(py::handle text) {
  const std::string seeds = convert_text(text, "seeds");
  const GilRelease gil_release;
  return replication::resolve_seeds(seeds);
}

ServerName resolve_server_name(py::handle text) {
  const std::string name = convert_text(text, "server");
  const GilRelease gil_release;
  return ServerName::resolve(name);
}

std::vector<Address> resolve_addresses(const py::list& texts) {
  std::vector<Address> addresses;
  for (const py::handle text : texts) {
    const std::string name = convert_text(text, "an address");
    const GilRelease gil_release;
    addresses.push_back(Address::resolve(name));
  }
  return addresses;
}

ClientHandle::ClientHandle(const ClientOptions& options)
    : process_id_(getpid()), client_(new Client(options), [this](const Client* client) {
        delete client;
        is_destroyed_ = true;
        is_destroyed_.notify_all();
      }) {}

std::shared_ptr<ClientHandle> ClientHandle::create_client(const ClientOptions& options) {
  auto client = std::make_shared<ClientHandle>(options);
  std::erase_if(open_clients, [](const auto& reference) { return reference.expired(); });
  open_clients.push_back(client);
  return client;
}

void ClientHandle::close_all_clients() {
  for (const auto& reference : std::exchange(open_clients, {})) {
    if (const auto client = reference.lock()) client->close();
  }
}

bool ClientHandle::is_inherited() const {
  return client_ ? client_->is_inherited() : !is_destroyed_ && getpid() != process_id_;
}

void ClientHandle::check_process() const {
  if (is_inherited()) {
    throw Error(
        "this crpc.Client was inherited through fork, for example by multiprocessing, and belongs to the "
        "parent process; create a new Client in the child process");
  }
}

std::shared_ptr<Client> ClientHandle::share_client() const {
  check_process();
  if (!client_) throw Error("the Client is closed");
  return client_;
}

Session ClientHandle::open_session(const ServerName& server, const SessionOptions& options) const {
  return share_client()->open_session(server, options);
}

std::vector<Session> ClientHandle::open_shard_sessions(
    const ServerName& seeds, const std::string& service,
    const replication::ShardedSessionOptions& options) const {
  const auto readiness = std::make_shared<PendingResult>();
  // The wait holds no reference to the client, so close ends it.
  const replication::detail::ShardedOpening<Client> opening(
      *share_client(), seeds, service, options,
      [readiness](const CallResult& result) { readiness->set_result(result); });
  wait_interruptibly(*this, *readiness, Duration::max());
  return opening.open_shard_sessions(*share_client());
}

void ClientHandle::set_credentials(const Credentials& credentials) const {
  std::shared_ptr<Client> client = share_client();
  const GilRelease gil_release;
  // The reference ends before the wait for the GIL, which a daemon thread may never get.
  std::exchange(client, nullptr)->set_credentials(credentials);
}

void ClientHandle::close() {
  if (is_inherited()) return;
  std::shared_ptr<Client> client = std::move(client_);
  const GilRelease gil_release;
  client.reset();
  is_destroyed_.wait(false);
}

ResultHandle::ResultHandle(SessionHandle session, MethodId method, ByteView request, CallOptions options)
    : session_(std::move(session)) {
  session_.client->check_process();
  options.on_resolution = [state = state_](const CallResult& result) {
    state->resolution.set_result(result);
  };
  call_id_ = session_.session.call(method, request, options, [state = state_](const CallResult& result) {
    state->result.set_result(result);
  });
}

void ResultHandle::cancel_call() const {
  if (!get_pending_result().is_ready()) session_.session.cancel(call_id_);
}

ResultHandle ResultHandle::get_resolution() const {
  ResultHandle resolution = *this;
  resolution.pending_result_ = &state_->resolution;
  return resolution;
}

PendingResult& ResultHandle::get_pending_result() const {
  session_.client->check_process();
  return *pending_result_;
}

bool ResultHandle::wait_until_ready(Duration timeout) const {
  return wait_interruptibly(*session_.client, *pending_result_, timeout);
}

bool ResultHandle::spin_until_ready() const {
  if (get_pending_result().is_ready()) return true;
  const GilRelease gil_release;
  return pending_result_->spin_until_ready();
}

}  // namespace crpc::python
