#include "api/prometheus.h"

#include <fmt/format.h>

#include <vector>

namespace crpc {
namespace {

constexpr std::string_view kNanosecondsSuffix = "_nanoseconds";

double convert_to_seconds(std::uint64_t nanoseconds) { return static_cast<double>(nanoseconds) / 1e9; }

/// Prometheus expects base units, so a `name` in nanoseconds becomes one in seconds.
std::string make_metric_name(std::string name, std::string_view type) {
  if (name.ends_with(kNanosecondsSuffix))
    name.replace(name.size() - kNanosecondsSuffix.size(), std::string::npos, "_seconds");
  return type == "counter" ? name + "_total" : name;
}

/// Returns the comma-separated `labels` with one more, unless its `value` is empty.
std::string add_label(std::string labels, std::string_view name, std::string_view value) {
  if (value.empty()) return labels;
  labels += fmt::format("{}{}=\"", labels.empty() ? "" : ",", name);
  for (const char character : value) {
    if (character == '\\' || character == '"' || character == '\n') labels += '\\';
    labels += character == '\n' ? 'n' : character;
  }
  return labels + '"';
}

/// Writes each metric once, with the series of all components.
class PrometheusWriter {
 public:
  void add_component(std::string_view name, const Statistics& statistics) {
    Component& component =
        components_.emplace_back(Component{add_label("", "component", name), &statistics, statistics.peers});
    const std::size_t peer_count = component.peers.count_rows();
    component.peers.keep_slowest_rows(PeerStatisticsTable::kMaxExportedRowCount);
    component.omitted_peer_count = peer_count - component.peers.count_rows();
  }

  std::string format_text() && {
#define CRPC_WRITE_METRIC(name, type, description) \
  write_counters(#name, #type, description, &visit_total, &Statistics::name);
    CRPC_FOR_EACH_METRIC(CRPC_WRITE_METRIC)
#undef CRPC_WRITE_METRIC
    write_histogram("call_latency", "Submission to completion of successful calls",
                    &Statistics::call_latency);
    write_histogram("round_trip_time", "Round-trip time of outgoing connections",
                    &Statistics::round_trip_time);
    write_histogram("server_delay", "Arrival of a datagram to departure of its answer",
                    &Statistics::server_delay);
    write_histogram("server_queue_delay", "Time that datagrams waited in the server's socket",
                    &Statistics::server_queue_delay);
    write_methods();
    write_counters("key_connections", "gauge", "Incoming connections by key", &visit_keys,
                   &KeyStatistics::connection_count);
    write_peers();
#define CRPC_WRITE_METRIC(name, type, description) \
  write_counters("thread_" #name, #type, description, &visit_threads, &ThreadStatistics::name);
    CRPC_FOR_EACH_THREAD_METRIC(CRPC_WRITE_METRIC)
#undef CRPC_WRITE_METRIC
    return std::move(output_);
  }

  std::string format_number(const std::string& name, std::string_view type, std::string_view description,
                            std::uint64_t value) && {
    declare_metric(make_metric_name(name, type), type, description);
    write_number("", name, value);
    return std::move(output_);
  }

  std::string format_histogram(const std::string& name, std::string_view description,
                               const LatencyHistogram& histogram) && {
    declare_metric(name + "_seconds", "histogram", description);
    write_buckets("", histogram);
    return std::move(output_);
  }

 private:
  struct Component {
    std::string labels;
    const Statistics* statistics;
    /// A snapshot, so that all metrics list the same servers, and the table's mutex stays free.
    PeerStatisticsTable peers;
    std::size_t omitted_peer_count = 0;
  };

  template <class Values>
  using RowVisitor = std::function<void(const std::string& labels, const Values& values)>;
  /// Passes each row of one table of a component to a visitor.
  template <class Values>
  using RowSource = void (*)(const Component&, const RowVisitor<Values>&);

  static void visit_total(const Component& component, const RowVisitor<Statistics>& visitor) {
    visitor(component.labels, *component.statistics);
  }
  template <class Values, StatisticsTable<Values> Statistics::*kTable>
  static void visit_methods(const Component& component, const RowVisitor<Values>& visitor) {
    (component.statistics->*kTable).visit_rows([&](const auto& row) {
      visitor(add_label(add_label(component.labels, "method", std::to_string(row.id)), "name", row.name),
              row);
    });
  }
  static void visit_keys(const Component& component, const RowVisitor<KeyStatistics>& visitor) {
    component.statistics->keys.visit_rows([&](const auto& row) {
      const std::string labels = add_label(component.labels, "key_id", std::to_string(row.id));
      visitor(fmt::format("{},identity=\"{}\"", labels, row.name), row);
    });
  }
  static void visit_threads(const Component& component, const RowVisitor<ThreadStatistics>& visitor) {
    component.statistics->threads.visit_rows([&](const auto& row) {
      visitor(add_label(add_label(component.labels, "role", row.name), "thread", std::to_string(row.id)),
              row);
    });
  }
  static void visit_peers(const Component& component, const RowVisitor<PeerStatistics>& visitor) {
    component.peers.visit_rows(
        [&](const std::string& address, const std::string& service_name, const PeerStatistics& row) {
          visitor(add_label(add_label(component.labels, "peer", address), "service", service_name), row);
        });
  }

  void declare_metric(std::string name, std::string_view type, std::string_view description) {
    metric_name_ = std::move(name);
    output_ += fmt::format("# HELP crpc_{0} {1}.\n# TYPE crpc_{0} {2}\n", metric_name_, description, type);
  }

  /// Declares a metric, and calls `write_row(labels, values)` for each row of each component.
  template <class Values>
  void write_metric(std::string name, std::string_view type, std::string_view description,
                    RowSource<Values> visit_rows, const std::type_identity_t<RowVisitor<Values>>& write_row) {
    declare_metric(std::move(name), type, description);
    for (const Component& component : components_) visit_rows(component, write_row);
  }

  void write_sample(const std::string& labels, auto value, std::string_view suffix = "") {
    fmt::format_to(std::back_inserter(output_), "crpc_{}{}{}{}{} {}\n", metric_name_, suffix,
                   labels.empty() ? "" : "{", labels, labels.empty() ? "" : "}", value);
  }

  void write_number(const std::string& labels, std::string_view name, std::uint64_t value) {
    name.ends_with(kNanosecondsSuffix) ? write_sample(labels, convert_to_seconds(value))
                                       : write_sample(labels, value);
  }

  template <class Values>
  void write_counters(const std::string& name, std::string_view type, std::string_view description,
                      RowSource<Values> visit_rows, Counter Values::*counter) {
    write_metric(make_metric_name(name, type), type, description, visit_rows,
                 [&](const std::string& labels, const Values& values) {
                   write_number(labels, name, values.*counter);
                 });
  }

  void write_bucket(const std::string& labels, Duration limit, std::uint64_t count) {
    const std::string text = fmt::to_string(std::chrono::duration<double>(limit).count());
    write_sample(add_label(labels, "le", text), count, "_bucket");
  }

  void write_histogram_totals(const std::string& labels, double sum_seconds, std::uint64_t count) {
    write_sample(add_label(labels, "le", "+Inf"), count, "_bucket");
    write_sample(labels, sum_seconds, "_sum");
    write_sample(labels, count, "_count");
  }

  // `histogram` is a copy, so that its buckets and its count agree.
  void write_buckets(const std::string& labels, const LatencyHistogram& live_histogram) {
    const LatencyHistogram histogram = live_histogram;  // NOLINT(performance-unnecessary-copy-initialization)
    // Powers of two of nanoseconds are exact bucket boundaries, and so are the quarters between them, which
    // resolve the usual objectives from 0.5 to 4 ms.
    for (std::int64_t power = 1 << 12; power <= std::int64_t{1} << 34; power *= 2) {
      const std::int64_t step = power >= 1 << 19 && power < 1 << 22 ? power / 4 : power;
      for (Duration limit(power); limit.count() < 2 * power; limit += Duration(step))
        write_bucket(labels, limit, histogram.count_at_most(limit));
    }
    write_histogram_totals(labels, histogram.get_sum_seconds(), histogram.get_count());
  }

  void write_histogram(const std::string& name, std::string_view description,
                       LatencyHistogram Statistics::*histogram) {
    write_metric(
        name + "_seconds", "histogram", description, &visit_total,
        [&](const std::string& labels, const Statistics& total) { write_buckets(labels, total.*histogram); });
  }

  void write_methods() {
    const auto write_call_counts = [this](const std::string& labels, const MethodStatistics& row) {
      for (std::uint8_t index = 0; Status{index} <= MethodStatistics::kLastCountedStatus; ++index) {
        const Status status{index};
        if (status == Status::kOk || row.get_call_count(status) > 0)
          write_sample(add_label(labels, "status", to_string(status)), row.get_call_count(status));
      }
    };
    write_metric("client_calls_total", "counter", "Completed calls",
                 &visit_methods<MethodStatistics, &Statistics::client_methods>, write_call_counts);
    const auto server_methods = &visit_methods<ServerMethodStatistics, &Statistics::server_methods>;
    write_metric("server_calls_total", "counter", "Answered and refused calls", server_methods,
                 write_call_counts);
    write_metric("handler_time_seconds", "histogram", "Handler start to its answer, sampled", server_methods,
                 [this](const std::string& labels, const ServerMethodStatistics& row) {
                   if (row.handler_time.get_count() > 0) write_buckets(labels, row.handler_time);
                 });
    write_counters("method_slow_handlers", "counter", "Slow inline handlers, by method", server_methods,
                   &ServerMethodStatistics::slow_handlers);
    write_counters("method_slow_handler_nanoseconds", "counter", "Time in slow inline handlers, by method",
                   server_methods, &ServerMethodStatistics::slow_handler_nanoseconds);
  }

  void write_peers() {
    write_metric("peer_latency_seconds", "histogram", "Submission to completion of all calls, by server",
                 &visit_peers, [this](const std::string& labels, const PeerStatistics& row) {
                   std::uint64_t count = 0;
                   for (std::size_t index = 0; index + 1 < PeerStatistics::kBucketCount; ++index) {
                     count += row.latency_buckets[index];
                     write_bucket(labels, PeerStatistics::get_bucket_limit(index), count);
                   }
                   write_histogram_totals(labels, convert_to_seconds(row.latency_nanoseconds),
                                          count + row.latency_buckets.back());
                 });
    write_counters("peer_failed_calls", "counter", "Calls completed with an error, by server", &visit_peers,
                   &PeerStatistics::failed_calls);
    write_metric("peer_phase_seconds_total", "counter", "Where calls spent their time, by server",
                 &visit_peers, [this](const std::string& labels, const PeerStatistics& row) {
                   for (const auto& [phase, counter] : {std::pair("queue", &row.queue_nanoseconds),
                                                        {"client", &row.client_nanoseconds},
                                                        {"network", &row.network_nanoseconds},
                                                        {"server", &row.server_nanoseconds},
                                                        {"deferred", &row.deferred_nanoseconds}})
                     write_sample(add_label(labels, "phase", phase), convert_to_seconds(*counter));
                 });
    declare_metric("omitted_peers", "gauge",
                   "Servers whose series are omitted in favor of slower or failing ones");
    for (const Component& component : components_)
      write_sample(component.labels, component.omitted_peer_count);
  }

  std::vector<Component> components_;
  std::string metric_name_;
  std::string output_;
};

}  // namespace

std::string detail::format_prometheus_number(const std::string& name, std::string_view type,
                                             std::string_view description, std::uint64_t value) {
  return PrometheusWriter().format_number(name, type, description, value);
}

std::string detail::format_prometheus_histogram(const std::string& name, std::string_view description,
                                                const LatencyHistogram& histogram) {
  return PrometheusWriter().format_histogram(name, description, histogram);
}

std::string format_prometheus(const Statistics& statistics) {
  PrometheusWriter writer;
  writer.add_component("", statistics);
  return std::move(writer).format_text();
}

std::string format_prometheus(const std::map<std::string, Statistics>& components) {
  PrometheusWriter writer;
  for (const auto& [name, statistics] : components) writer.add_component(name, statistics);
  return std::move(writer).format_text();
}

}  // namespace crpc
