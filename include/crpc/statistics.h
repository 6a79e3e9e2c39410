#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <map>
#include <string>

#include "crpc/counter.h"
#include "crpc/peer_statistics.h"
#include "crpc/slow_calls.h"
#include "crpc/statistics_table.h"
#include "crpc/status.h"
#include "crpc/types.h"

namespace crpc {

/// A log-linear histogram of durations up to 137 s, with a relative error of at most 1/64. One thread
/// writes it and any thread reads it.
class LatencyHistogram {
 public:
  void record_duration(Duration duration) {
    const auto value = static_cast<std::uint64_t>(std::clamp<std::int64_t>(duration.count(), 0, kMaxValue));
    const auto shift = static_cast<std::uint64_t>(std::bit_width(value >> (kPrecisionBits + 1)));
    ++buckets_[(shift << kPrecisionBits) + (value >> shift)];
    add_to_sum(value);
  }

  LatencyHistogram& operator+=(const LatencyHistogram& other);
  /// Subtracts an earlier copy, which leaves the samples recorded since.
  LatencyHistogram& operator-=(const LatencyHistogram& other);

  std::uint64_t get_count() const;
  /// Counts the samples in buckets that end at or below `limit`.
  std::uint64_t count_at_most(Duration limit) const;
  /// Saturates at 292 years. get_sum_seconds does not.
  Duration get_sum() const;
  double get_sum_seconds() const;
  /// Returns the upper bound of the bucket that holds `quantile` (0 to 1), or zero without samples.
  Duration get_quantile(double quantile) const;

 private:
  static constexpr unsigned kPrecisionBits = 6;
  static constexpr unsigned kValueBits = 37;
  static constexpr std::int64_t kMaxValue = (std::int64_t{1} << kValueBits) - 1;
  /// In nanoseconds, 5 million samples of 1 ms per second would overflow 63 bits in 21 days. In this unit
  /// they overflow 64 bits in 7,000 years.
  static constexpr std::uint64_t kSumUnitNs = 1 << 16;

  static Duration get_upper_bound(std::size_t bucket_index);
  void add_to_sum(std::uint64_t nanoseconds) {
    nanoseconds += sum_remainder_ns_;
    sum_units_ += nanoseconds / kSumUnitNs;
    sum_remainder_ns_.set_value(nanoseconds % kSumUnitNs);
  }

  std::array<Counter, (kValueBits - kPrecisionBits + 1) << kPrecisionBits> buckets_;
  Counter sum_units_;
  Counter sum_remainder_ns_;
};

/// The finished calls of one method.
class MethodStatistics {
 public:
  /// Stands for every undefined status.
  static constexpr Status kLastCountedStatus{static_cast<std::uint8_t>(detail::kLastStatus) + 1};

  std::uint64_t get_call_count(Status status) const { return call_counts_[get_index(status)]; }
  void count_calls(Status status, std::uint64_t count = 1) { call_counts_[get_index(status)] += count; }
  MethodStatistics& operator+=(const MethodStatistics& other);

 private:
  static std::size_t get_index(Status status) {
    return static_cast<std::size_t>(std::min(status, kLastCountedStatus));
  }

  std::array<Counter, static_cast<std::size_t>(kLastCountedStatus) + 1> call_counts_;
};

struct ServerMethodStatistics : MethodStatistics {
  ServerMethodStatistics& operator+=(const ServerMethodStatistics& other);

  /// Handler start to its answer, the worker queue included. At most one sample per millisecond and socket.
  LatencyHistogram handler_time;
  /// The method's part of the Statistics members of these names.
  Counter slow_handlers;
  Counter slow_handler_nanoseconds;
};

struct KeyStatistics {
  KeyStatistics& operator+=(const KeyStatistics& other);

  /// Incoming connections that have sent authenticated data.
  Counter connection_count;
};

/// Calls X(name, Prometheus type, description) for each number in Statistics.
#define CRPC_FOR_EACH_METRIC(X)                                                                           \
  X(datagrams_sent, counter, "Datagrams passed to the transport")                                         \
  X(datagrams_received, counter, "Datagrams received from the transport")                                 \
  X(bytes_sent, counter, "UDP payload bytes passed to the transport")                                     \
  X(bytes_received, counter, "UDP payload bytes received from the transport")                             \
  X(datagrams_malformed, counter, "Datagrams dropped because they did not parse or broke a limit")        \
  X(datagrams_unauthenticated, counter, "Datagrams dropped because of a wrong tag or an unknown key")     \
  X(datagrams_stale, counter, "Datagrams dropped as duplicates or because their connection is unknown")   \
  X(kernel_receive_drops, counter, "Receive buffer overflows reported by the kernel")                     \
  X(forwarding_drops, counter, "Datagrams dropped because too many waited for another socket")            \
  X(send_errors, counter, "Datagrams that the kernel refused to send")                                    \
  X(gso_fallbacks, counter, "Times that segmentation offload was turned off for a path")                  \
  X(mtu_searches, counter, "Path MTU searches that outgoing connections started")                         \
  X(route_changes, counter, "Times that a server was reached through another address or source port")     \
  X(address_migrations, counter, "Incoming connections that followed their client to a new address")      \
  X(injected_drops, counter, "Datagrams dropped by fault injection")                                      \
  X(loop_busy_nanoseconds, counter, "Time in polls that did work, without spinning and blocking")         \
  X(calls_submitted, counter, "Calls submitted by the application")                                       \
  X(calls_succeeded, counter, "Calls completed with a response")                                          \
  X(calls_failed, counter, "Calls completed with an error")                                               \
  X(calls_unknown, counter, "Calls completed with unknown execution")                                     \
  X(calls_retried, counter, "Calls submitted again by a retrying session")                                \
  X(calls_transmitted, counter, "Calls transmitted at least once")                                        \
  X(call_datagrams_sent, counter, "Datagrams that carried the first transmission of a small request")     \
  X(retransmissions, counter, "Copies of small requests after the first, probes included")                \
  X(fragments_transferred, counter, "Fragments pushed or pulled, retransmissions included")               \
  X(fragment_retransmissions, counter, "Fragments pushed or pulled again")                                \
  X(probes_sent, counter, "Datagrams sent because the PTO expired")                                       \
  X(keepalives_sent, counter, "Empty datagrams that confirm a connection or keep it alive")               \
  X(watermarks_sent, counter, "Datagrams sent only to release answers")                                   \
  X(polls_sent, counter, "Datagrams without new calls that ask for outcomes")                             \
  X(repeat_datagrams_sent, counter, "Datagrams that repeat, query or cancel calls, except probes")        \
  X(bulk_datagrams_sent, counter, "Datagrams that push or pull fragments")                                \
  X(mtu_probes_sent, counter, "Datagrams of path MTU searches")                                           \
  X(closes_sent, counter, "Datagrams that close an outgoing connection")                                  \
  X(hellos_sent, counter, "HELLOs that ask for a connection, retransmissions included")                   \
  X(route_probes_sent, counter, "HELLOs that test a route, or ask for an incarnation or version")         \
  X(handshakes_completed, counter, "Outgoing connections established")                                    \
  X(connections_lost, counter, "Outgoing connections ended by a reset, a restart or the give-up timeout") \
  X(queued_calls, gauge, "Calls that wait for a slot")                                                    \
  X(queued_bytes, gauge, "Request bytes that wait for a slot")                                            \
  X(slots_in_use, gauge, "Client slots held by calls; each includes one credit")                          \
  X(shared_credits_in_use, gauge, "Credits held by fragments beyond the one credit of each slot")         \
  X(response_memory_bytes, gauge, "Bytes counted against max_response_memory_bytes")                      \
  X(client_connections, gauge, "Outgoing connections")                                                    \
  X(client_sessions, gauge, "Sessions opened by this endpoint and not yet freed")                         \
  X(handlers_run, counter, "Handler invocations")                                                         \
  X(handlers_failed, counter,                                                                             \
    "Handlers that aborted, reported an unknown outcome or lost their response; not declines")            \
  X(slow_handlers, counter, "Inline handlers that held their thread for at least 1 ms")                   \
  X(slow_handler_nanoseconds, counter, "Time in slow inline handlers")                                    \
  X(calls_refused, counter, "Calls that the server or a handler refused as not executed")                 \
  X(duplicate_requests, counter, "Requests recognized as duplicates")                                     \
  X(bare_acks_sent, counter, "Replies without any frame")                                                 \
  X(hello_answers_sent, counter, "WELCOME and NOTICE datagrams sent")                                     \
  X(resets_sent, counter, "RESET datagrams sent")                                                         \
  X(wrong_service_handshakes, counter, "Handshakes refused because they expected another service name")   \
  X(connections_expired, counter, "Incoming connections forgotten after the idle timeout")                \
  X(socket_steals, counter, "Polls in which a server thread did the work of a late thread")               \
  X(stuck_threads, gauge, "Server threads that have not polled for half a second")                        \
  X(server_connections, gauge, "Incoming connections, unconfirmed ones included")                         \
  X(server_memory_bytes, gauge, "Bytes counted against max_server_memory_bytes")                          \
  X(deferred_calls, gauge, "Calls whose handler has not answered yet")

/// Calls X(name, Prometheus type, description) for each number of Statistics that is also kept per thread.
#define CRPC_FOR_EACH_THREAD_METRIC(X)                                                 \
  X(loop_busy_nanoseconds, counter, "Time in polls that did work, by thread")          \
  X(calls_submitted, counter, "Calls submitted by the application, by thread")         \
  X(handlers_run, counter, "Handler invocations, by thread")                           \
  X(slow_handlers, counter, "Slow inline handlers, by thread")                         \
  X(socket_steals, counter, "Polls in which the thread did the work of a late thread") \
  X(stuck_threads, gauge, "1 if the server thread has not polled for half a second")

#define CRPC_DECLARE_METRIC(name, type, description) Counter name;

struct ThreadStatistics {
  ThreadStatistics& operator+=(const ThreadStatistics& other);

  CRPC_FOR_EACH_THREAD_METRIC(CRPC_DECLARE_METRIC)
};

/// The numbers of one endpoint, or the sum over several. A copy is a snapshot.
struct Statistics {
  CRPC_FOR_EACH_METRIC(CRPC_DECLARE_METRIC)
#undef CRPC_DECLARE_METRIC

  /// Client: submission to completion, for successful calls.
  LatencyHistogram call_latency;
  /// Client: one sample per acknowledged GSO batch.
  LatencyHistogram round_trip_time;
  /// Server: arrival in the socket to departure of the answer, inline handlers included.
  LatencyHistogram server_delay;
  /// Server: the time that each datagram waited in the socket.
  LatencyHistogram server_queue_delay;

  /// Client: completed calls by method id, without names. Each attempt of a retried call counts.
  StatisticsTable<MethodStatistics> client_methods;
  /// Server: answered and refused calls of each registered method, by id and MethodOptions::name.
  StatisticsTable<ServerMethodStatistics> server_methods;
  /// Server: the keys that clients have used, by key id and name.
  StatisticsTable<KeyStatistics> keys;
  /// Client: calls by the address of their server.
  PeerStatisticsTable peers;
  /// The threads of a Server or Client by index, with the name "server" or "client". Empty for an Endpoint.
  StatisticsTable<ThreadStatistics> threads;
  /// The latest outgoing and incoming calls that took Tuning::slow_call_threshold or longer.
  SlowCallLog slow_calls;

  Statistics& operator+=(const Statistics& other);
};

/// Returns `statistics` in the Prometheus text exposition format, with the prefix "crpc_".
std::string format_prometheus(const Statistics& statistics);
/// Returns one text for several Servers, Clients or Endpoints, with each key of `components` as the label
/// `component`. Their separate texts cannot be concatenated, because they would declare each metric twice.
std::string format_prometheus(const std::map<std::string, Statistics>& components);
/// Returns `statistics.slow_calls` as a table with a header, oldest first. Only the last column, the name of
/// an incoming call's method, can contain spaces.
std::string format_slow_calls(const Statistics& statistics);

}  // namespace crpc
