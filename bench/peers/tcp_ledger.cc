// The ledger's calls over pipelined TCP, in plaintext or TLS 1.3: busy polling, one write per batch,
// responses in request order.

#include <poll.h>

#include <atomic>

#include "ledger_service.h"
#include "peer_program.h"
#include "pending_queues.h"
#include "pinned_threads.h"
#include "poller.h"
#include "tcp_stream.h"
#include "workload/flags.h"

namespace bench {
namespace {

constexpr unsigned kPollsPerAccept = 64;

struct TcpOptions {
  std::uint32_t chunk_bytes = 1 << 20;
  crpc::Duration write_interval{};
  bool has_bulk_connections = false;
  std::unique_ptr<TlsContext> tls_context;  ///< Null for plaintext.
};

class ServerThread {
 public:
  explicit ServerThread(LedgerService& service) : service_(service) {}

  void add_connection(Socket socket, const TcpOptions& options) {
    poller_.add_socket(socket.get_descriptor());
    connections_.push_back(
        {std::make_unique<TcpStream>(std::move(socket), options.chunk_bytes, options.tls_context.get())});
  }

  void poll_connections() {
    for (const std::uint32_t index : poller_.select_sockets()) {
      const bool has_output = run_or_close(index, [this](TcpStream& stream) { serve_requests(stream); });
      if (has_output && !std::exchange(connections_[index].is_sending, true))
        sending_indexes_.push_back(index);
    }
    std::erase_if(sending_indexes_, [this](std::uint32_t index) {
      connections_[index].is_sending = run_or_close(index, [](TcpStream& stream) { stream.send_output(); });
      return !connections_[index].is_sending;
    });
  }

 private:
  struct Connection {
    std::unique_ptr<TcpStream> stream;  ///< Null after the connection is closed.
    bool is_sending = false;            ///< Whether sending_indexes_ lists it.
  };

  void serve_requests(TcpStream& stream) {
    if (!stream.receive_input()) return;
    stream.dispatch_input(
        [&](crpc::ByteView message) {
          service_.handle_call(message, [&](std::uint32_t size) { return stream.append_message(size); });
        },
        [&](crpc::ByteView message, bool is_intact) {
          stream.append_bulk(service_.handle_bulk(message, is_intact));
        });
    stream.send_output();
  }

  /// Closes the connection if `operation` throws. Returns whether output remains.
  template <class Operation>
  bool run_or_close(std::uint32_t index, Operation operation) {
    std::unique_ptr<TcpStream>& stream = connections_[index].stream;
    if (!stream) return false;
    try {
      operation(*stream);
      return stream->has_output();
    } catch (const crpc::Error& error) {
      fmt::print(stderr, "closing a connection: {}\n", error.what());
    } catch (const std::system_error&) {
      // The client has disconnected.
    }
    poller_.remove_socket(index);
    stream.reset();
    return false;
  }

  LedgerService& service_;
  Poller poller_;
  std::vector<Connection> connections_;
  std::vector<std::uint32_t> sending_indexes_;
};

void run_tcp_server(const ServeOptions& options, const TcpOptions& tcp_options) {
  const std::uint32_t thread_count = options.process.thread_count;
  LedgerService service(options.account_count, thread_count > 1);
  const Socket listener = Socket::listen_tcp(options.listen_address);
  print_listening(listener.get_local_address());
  // The threads accept in round-robin order, which balances them exactly.
  std::atomic<std::uint32_t> accepted_count = 0;
  run_pinned_threads(options.process, [&](std::uint32_t thread_index) {
    ServerThread thread(service);
    pollfd readiness{.fd = listener.get_descriptor(), .events = POLLIN};
    while (!is_stop_requested()) {
      for (; accepted_count % thread_count == thread_index && poll(&readiness, 1, 0) > 0; ++accepted_count) {
        thread.add_connection(Socket(accept4(readiness.fd, nullptr, nullptr, SOCK_NONBLOCK)), tcp_options);
      }
      for (unsigned count = 0; count < kPollsPerAccept; ++count) thread.poll_connections();
    }
  });
  service.print_digest();
}

class TcpClient final : public PeerClient {
 public:
  TcpClient(LoadDriver& driver, const TcpOptions& options)
      : driver_(driver),
        write_interval_(options.write_interval),
        first_bulk_index_(options.has_bulk_connections ? driver.get_connection_count() : 0) {
    for (std::uint32_t index = 0; index < first_bulk_index_ + driver.get_connection_count(); ++index) {
      const std::uint32_t driver_index = index % driver.get_connection_count();
      Socket socket = Socket::connect_tcp(driver.get_server_address(driver_index));
      poller_.add_socket(socket.get_descriptor());
      connections_.push_back(std::make_unique<Connection>(std::move(socket), options, driver_index));
    }
  }

  void send_call(std::uint32_t connection_index, const PendingCall& call) override {
    Connection& connection = mark_sending(connection_index);
    connection.calls.push_back(call);
    ledger::encode_message(call.request, connection.stream.append_message(call.request_bytes));
  }

  void send_bulk(std::uint32_t connection_index, const PendingBulk& bulk) override {
    Connection& connection = mark_sending(first_bulk_index_ + connection_index);
    connection.bulk_calls.push_back(bulk);
    connection.stream.append_bulk(bulk.request->message);
  }

  bool poll_connections(crpc::TimePoint now) override {
    bool has_transferred = false;
    std::erase_if(sending_connections_, [&](Connection* connection) {
      if (now < connection->next_write_time) return false;
      if (connection->stream.send_output()) {
        has_transferred = true;
        connection->next_write_time = now + write_interval_;
      }
      connection->is_sending = connection->stream.has_output();
      return !connection->is_sending;
    });
    for (const std::uint32_t index : poller_.select_sockets()) {
      has_transferred |= receive_responses(*connections_[index]);
    }
    return has_transferred;
  }

  void abandon_calls() override {
    for (const auto& connection : connections_) connection->fail_all(driver_, connection->driver_index);
  }

  /// Leaves out the connections that carry only bulk calls.
  PacketCounts count_packets() const override {
    PacketCounts counts;
    for (const auto& connection : std::span(connections_).first(driver_.get_connection_count())) {
      counts += read_tcp_counts(connection->stream.get_descriptor());
    }
    return counts;
  }

 private:
  struct Connection : PendingQueues {
    Connection(Socket socket, const TcpOptions& options, std::uint32_t index)
        : stream(std::move(socket), options.chunk_bytes, options.tls_context.get()), driver_index(index) {
      stream.run_client_handshake();
    }

    TcpStream stream;
    std::uint32_t driver_index;
    crpc::TimePoint next_write_time;
    bool is_sending = false;  ///< Whether sending_connections_ lists it.
  };

  Connection& mark_sending(std::uint32_t index) {
    Connection& connection = *connections_[index];
    if (!std::exchange(connection.is_sending, true)) sending_connections_.push_back(&connection);
    return connection;
  }

  bool receive_responses(Connection& connection) {
    if (!connection.stream.receive_input()) return false;
    const crpc::TimePoint now = Clock::now();
    connection.stream.dispatch_input(
        [&](crpc::ByteView message) {
          driver_.complete_call(connection.driver_index, pop_oldest(connection.calls), message, now);
        },
        [&](crpc::ByteView message, bool is_intact) {
          driver_.complete_bulk(connection.driver_index, pop_oldest(connection.bulk_calls), message,
                                is_intact);
        });
    // A closed loop refills this pipeline before it reads the other connections.
    if (write_interval_.count() == 0) connection.stream.send_output();
    return true;
  }

  LoadDriver& driver_;
  crpc::Duration write_interval_;
  std::uint32_t first_bulk_index_;
  Poller poller_;
  std::vector<std::unique_ptr<Connection>> connections_;
  std::vector<Connection*> sending_connections_;
};

void add_tcp_flags(CLI::App& serve, CLI::App& load, TcpOptions& options) {
  for (CLI::App* command : {&serve, &load}) {
    ledger::add_number_flag(*command, "--chunk-bytes", options.chunk_bytes, 1, ledger::kMaxMessageBytes,
                            "Bulk bytes between which small messages can pass");
    const auto load_key = [&options](const std::string& path) {
      options.tls_context = std::make_unique<TlsContext>(crpc::Credentials::load_file(path).get_keys().at(0));
    };
    command
        ->add_option_function<std::string>("--key-file", load_key,
                                           "Use TLS 1.3 with the file's first key as the pre-shared key")
        ->type_name("FILE");
  }
  ledger::add_duration_flag<std::micro>(
      load, "--write-interval-us", options.write_interval, 0, 1e6,
      "Shortest time between two writes on a connection; each has at most one chunk");
  load.add_flag("--bulk-separate-sessions", options.has_bulk_connections,
                "Give bulk calls their own connections");
}

}  // namespace
}  // namespace bench

int main(int argc, char** argv) {
  bench::TcpOptions options;
  return bench::run_peer_program(
      {"The ledger's calls over pipelined TCP",
       [&](const bench::ServeOptions& serve_options) { bench::run_tcp_server(serve_options, options); },
       [&](bench::LoadDriver& driver) { return std::make_unique<bench::TcpClient>(driver, options); },
       [&](CLI::App& serve, CLI::App& load) { bench::add_tcp_flags(serve, load, options); }},
      argc, argv);
}
