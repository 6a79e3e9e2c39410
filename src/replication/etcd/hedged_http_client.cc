#include "replication/etcd/hedged_http_client.h"

#include <curl/curl.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <list>
#include <mutex>
#include <system_error>
#include <utility>

#include "replication/etcd/cluster_vote.h"
#include "replication/etcd/host_lookup.h"
#include "util/file_descriptor.h"
#include "util/ip_address.h"
#include "util/start_thread.h"

namespace crpc::replication::detail {
namespace {

CURLcode initialize_curl() {
  // libcurl appends the TLS secrets to this file, and would create it readable by every user.
  if (const char* path = secure_getenv("SSLKEYLOGFILE"))
    const crpc::detail::FileDescriptor file(open(path, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  return curl_global_init(CURL_GLOBAL_DEFAULT);
}

using std::chrono::milliseconds;

/// Above a usual write of etcd, and far below TCP's retransmission timeout of 200 ms.
constexpr milliseconds kHedgeDelay{10};
/// Once every server has a copy, further copies follow after a quarter of the request's age, within these
/// bounds.
constexpr milliseconds kMinRepeatInterval{25};
constexpr milliseconds kMaxRepeatInterval{500};
constexpr milliseconds kKeepaliveInterval{20'000};
/// For a lookup or keepalive that has failed, while its result matters.
constexpr milliseconds kRetryInterval{1'000};
/// How long the first requests wait for enough keepalives to tell the cluster from a foreign server.
constexpr milliseconds kMaxVoteDuration{500};
constexpr std::size_t kMaxResponseBytes = std::size_t{16} << 20;
constexpr const char* kOutvotedError = "at least as many of the addresses belong to another etcd cluster";

template <auto kRelease>
struct CurlDeleter {
  void operator()(auto* handle) const { kRelease(handle); }
};

void check_readable(const std::string& path) {
  if (!path.empty() && access(path.c_str(), R_OK) != 0) {
    throw Error(fmt::format("cannot read the TLS file {}: {}", path, std::generic_category().message(errno)));
  }
}

/// Returns "HOST:PORT" of a result of make_url.
std::string get_authority(const std::string& url) {
  const std::size_t start = url.find("://") + 3;
  return url.substr(start, url.find('/', start) - start);
}

/// Returns the value of CURLOPT_RESOLVE that maps `authority` to `addresses`.
std::string format_resolve_entry(const std::string& authority, const std::vector<Address>& addresses) {
  std::vector<std::string> ips;
  for (const Address& address : addresses) {
    const std::string text = address.to_string();
    ips.push_back(text.substr(0, text.rfind(':')));
  }
  return fmt::format("{}:{}", authority, fmt::join(ips, ","));
}

}  // namespace

std::optional<std::string> make_url(const std::string& origin) {
  const std::unique_ptr<CURLU, CurlDeleter<curl_url_cleanup>> url(curl_url());
  const auto get_part = [&](CURLUPart part) -> std::optional<std::string> {
    char* text = nullptr;
    if (curl_url_get(url.get(), part, &text, 0) != CURLUE_OK) return std::nullopt;
    return std::unique_ptr<char, CurlDeleter<curl_free>>(text).get();
  };
  if (!url || curl_url_set(url.get(), CURLUPART_URL, origin.c_str(), 0) != CURLUE_OK ||
      !get_part(CURLUPART_PORT) || get_part(CURLUPART_USER) || get_part(CURLUPART_PATH) != "/") {
    return std::nullopt;
  }
  return get_part(CURLUPART_URL);
}

class HedgedHttpClient::Loop {
 public:
  Loop(const std::vector<std::string>& urls, const EtcdOptions& options, HttpRequest keepalive,
       ClusterIdParser parse_cluster_id)
      : options_(options),
        keepalive_(std::move(keepalive)),
        parse_cluster_id_(parse_cluster_id),
        vote_(urls.size()) {
    for (const std::string& path : {options.ca_file, options.certificate_file, options.key_file}) {
      check_readable(path);
    }
    static const CURLcode initialization_result = initialize_curl();
    if (initialization_result == CURLE_OK) multi_.reset(curl_multi_init());
    if (!multi_) throw Error("cannot initialize libcurl");
    // Requests that share a connection would all wait for one lost segment.
    curl_multi_setopt(multi_.get(), CURLMOPT_PIPELINING, CURLPIPE_NOTHING);
    curl_multi_setopt(multi_.get(), CURLMOPT_MAXCONNECTS, static_cast<long>(2 * urls.size()));
    for (const std::string& url : urls) {
      Server& server = servers_.emplace_back(Server{url});
      if (const std::string authority = get_authority(url); !crpc::detail::is_ip_literal(authority)) {
        server.lookup =
            std::make_unique<HostLookup>(authority, [multi = multi_.get()] { curl_multi_wakeup(multi); });
      }
    }
    thread_ =
        crpc::detail::start_thread("crpc-etcd", [this](const std::stop_token& stop) { run_loop(stop); });
  }

  void post_request(HttpRequest request, ResultCallback callback) {
    const std::lock_guard lock(mutex_);
    new_callers_.emplace_back(std::move(request), Caller{std::move(callback), get_time() + options_.timeout});
    curl_multi_wakeup(multi_.get());
  }

 private:
  struct Server {
    std::string url;
    /// Null if the host is an IP address.
    std::unique_ptr<HostLookup> lookup{};
    /// The value of CURLOPT_RESOLVE. Empty until a lookup has succeeded.
    std::string resolve_entry{};
    TimePoint attempt_time = TimePoint::min();
    /// Of its latest attempt that has ended, or of its lookup.
    std::string error{};
    bool has_answered = false;

    bool has_address() const { return !lookup || !resolve_entry.empty(); }
  };

  struct Caller {
    ResultCallback callback;
    TimePoint deadline;
    /// An earlier attempt may return a state that precedes a write which the caller knows.
    std::uint64_t min_attempt_number = 0;
  };

  struct Request {
    HttpRequest http;
    /// In the order of their deadlines. Empty in a keepalive, and after completion.
    std::list<Caller> callers{};
    TimePoint start_time = get_time();
    TimePoint next_attempt_time{};
    std::size_t next_server_index = 0;
    std::size_t attempt_count = 0;
  };

  /// One copy of a request. It outlives the request's completion, because aborting it closes its connection.
  struct Attempt {
    CURLM* multi;
    std::shared_ptr<Request> request;
    std::size_t server_index;
    std::uint64_t number;
    TimePoint start_time = get_time();
    std::unique_ptr<curl_slist, CurlDeleter<curl_slist_free_all>> resolve_entries{};
    std::unique_ptr<CURL, CurlDeleter<curl_easy_cleanup>> handle{curl_easy_init()};
    std::string response{};
    std::array<char, CURL_ERROR_SIZE> error{};

    ~Attempt() { curl_multi_remove_handle(multi, handle.get()); }
  };

  static TimePoint get_time() { return std::chrono::steady_clock::now(); }

  void run_loop(const std::stop_token& stop) {
    const std::stop_callback wake_on_stop(stop, [this] { curl_multi_wakeup(multi_.get()); });
    while (!stop.stop_requested()) {
      int running_count = 0;
      curl_multi_perform(multi_.get(), &running_count);
      finish_attempts();
      refresh_addresses();
      const TimePoint wake_time = std::min(advance_requests(), send_keepalives());
      const auto wait_ms =
          std::chrono::ceil<milliseconds>(std::max(wake_time - get_time(), Duration{})).count();
      curl_multi_poll(multi_.get(), nullptr, 0, static_cast<int>(wait_ms), nullptr);
    }
  }

  void refresh_addresses() {
    for (Server& server : servers_) {
      if (!server.lookup) continue;
      const HostLookup::Result result = server.lookup->get_result();
      if (result.addresses.empty()) {
        server.error = result.error;
      } else {
        server.resolve_entry = format_resolve_entry(server.lookup->get_name(), result.addresses);
      }
      server.lookup->start_refresh(get_time(), server.error.empty() ? kKeepaliveInterval : kRetryInterval);
    }
  }

  bool is_first_vote_pending(TimePoint now) const {
    return now < vote_deadline_ && !vote_.has_majority(now) &&
           std::ranges::any_of(
               servers_, [](const Server& server) { return !server.has_answered && server.error.empty(); });
  }

  void add_caller(const HttpRequest& http, Caller caller) {
    caller.min_attempt_number = last_attempt_number_ + 1;
    auto request = std::ranges::find_if(
        requests_, [&](const auto& other) { return !other->callers.empty() && other->http == http; });
    if (request == requests_.end()) {
      request = requests_.insert(request, std::make_shared<Request>(Request{
                                              .http = http, .next_server_index = preferred_server_index_}));
    }
    (*request)->callers.push_back(std::move(caller));
  }

  /// Returns when it next has work.
  TimePoint advance_requests() {
    std::unique_lock lock(mutex_);
    auto new_callers = std::exchange(new_callers_, {});
    lock.unlock();
    for (auto& [http, caller] : new_callers) add_caller(http, std::move(caller));
    const TimePoint now = get_time();
    TimePoint wake_time = TimePoint::max();
    for (const std::shared_ptr<Request>& request : requests_) {
      std::list<Caller>& callers = request->callers;
      for (; !callers.empty() && now >= callers.front().deadline; callers.pop_front())
        callers.front().callback({.error = describe_servers()});
      if (callers.empty()) continue;
      if (is_first_vote_pending(now)) {
        wake_time = std::min({wake_time, vote_deadline_, callers.front().deadline});
        continue;
      }
      if (now >= request->next_attempt_time) {
        const bool needs_two_copies =
            request->http.is_urgent && request->attempt_count == 0 && servers_.size() > 1;
        for (int copy_count = needs_two_copies ? 2 : 1; copy_count > 0; --copy_count) {
          if (const std::optional<std::size_t> index = select_server(*request))
            start_attempt(request, *index);
        }
        request->next_attempt_time = now + get_attempt_interval(*request, now);
      }
      wake_time = std::min({wake_time, request->next_attempt_time, callers.front().deadline});
    }
    requests_.remove_if([](const auto& request) { return request->callers.empty(); });
    return wake_time;
  }

  /// Skips the servers that have a copy of a read, or that have not accepted the connection for a write.
  std::optional<std::size_t> select_server(const Request& request) const {
    std::optional<std::size_t> first_usable_index;
    for (std::size_t offset = 0; offset < servers_.size(); ++offset) {
      const std::size_t index = (request.next_server_index + offset) % servers_.size();
      if (!servers_[index].has_address() || vote_.is_outvoted(index, get_time())) continue;
      if (!first_usable_index) first_usable_index = index;
      const bool is_skipped = std::ranges::any_of(attempts_, [&](const Attempt& attempt) {
        if (attempt.request.get() != &request || attempt.server_index != index) return false;
        long sent_bytes = 0;
        curl_easy_getinfo(attempt.handle.get(), CURLINFO_REQUEST_SIZE, &sent_bytes);
        return !request.http.is_write || sent_bytes == 0;
      });
      if (!is_skipped) return index;
    }
    return request.http.is_write ? first_usable_index : std::nullopt;
  }

  Duration get_attempt_interval(const Request& request, TimePoint now) const {
    if (request.attempt_count >= servers_.size())
      return std::clamp<Duration>((now - request.start_time) / 4, kMinRepeatInterval, kMaxRepeatInterval);
    // Hedging every read would triple the load of servers that are slow because of their load.
    return request.http.is_write ? kHedgeDelay : std::max<Duration>(kHedgeDelay, 2 * latest_latency_);
  }

  /// Returns when it next has work.
  TimePoint send_keepalives() {
    const TimePoint now = get_time();
    for (std::size_t index = 0; index < servers_.size(); ++index) {
      const Server& server = servers_[index];
      const bool is_vote_needed =
          vote_.is_outvoted(index, now) || (!server.error.empty() && !vote_.has_majority(now));
      if (server.has_address() &&
          now >= server.attempt_time + (is_vote_needed ? kRetryInterval : kKeepaliveInterval))
        start_attempt(std::make_shared<Request>(Request{keepalive_}), index);
    }
    return now + kRetryInterval;
  }

  void start_attempt(const std::shared_ptr<Request>& request, std::size_t server_index) {
    ++request->attempt_count;
    request->next_server_index = (server_index + 1) % servers_.size();
    Server& server = servers_[server_index];
    server.attempt_time = get_time();
    Attempt& attempt = attempts_.emplace_back();
    attempt.multi = multi_.get();
    attempt.request = request;
    attempt.server_index = server_index;
    attempt.number = ++last_attempt_number_;
    if (attempt.handle) set_attempt_options(attempt);
    if (curl_multi_add_handle(multi_.get(), attempt.handle.get()) != CURLM_OK) {
      server.error = "libcurl cannot start a request";
      attempts_.pop_back();
    }
  }

  void set_attempt_options(Attempt& attempt) const {
    CURL* handle = attempt.handle.get();
    const Server& server = servers_[attempt.server_index];
    curl_easy_setopt(handle, CURLOPT_URL, (server.url + attempt.request->http.path).c_str());
    if (server.lookup) {
      attempt.resolve_entries.reset(curl_slist_append(nullptr, server.resolve_entry.c_str()));
      curl_easy_setopt(handle, CURLOPT_RESOLVE, attempt.resolve_entries.get());
    }
    curl_easy_setopt(handle, CURLOPT_OPENSOCKETFUNCTION, &open_socket);
    curl_easy_setopt(handle, CURLOPT_POSTFIELDS, attempt.request->http.body.c_str());
    curl_easy_setopt(handle, CURLOPT_HTTP_VERSION, static_cast<long>(CURL_HTTP_VERSION_1_1));
    curl_easy_setopt(handle, CURLOPT_TIMEOUT_MS, static_cast<long>(options_.timeout / milliseconds(1)));
    curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
    curl_easy_setopt(handle, CURLOPT_PROXY, "");  // Ignores http_proxy of the environment.
    curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, attempt.error.data());
    curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, &append_response);
    curl_easy_setopt(handle, CURLOPT_WRITEDATA, &attempt.response);
    if (!options_.ca_file.empty()) {
      curl_easy_setopt(handle, CURLOPT_CAINFO, options_.ca_file.c_str());
      curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);
#if CURL_AT_LEAST_VERSION(7, 87, 0)
      // These versions would keep the file's authorities for a day, and so miss a rotation.
      curl_easy_setopt(handle, CURLOPT_CA_CACHE_TIMEOUT, 0L);
#endif
    }
    if (!options_.certificate_file.empty()) {
      curl_easy_setopt(handle, CURLOPT_SSLCERT, options_.certificate_file.c_str());
      curl_easy_setopt(handle, CURLOPT_SSLKEY, options_.key_file.c_str());
    }
  }

  static curl_socket_t open_socket(void* /*context*/, curlsocktype /*purpose*/, curl_sockaddr* address) {
    return socket(address->family, address->socktype | SOCK_CLOEXEC, address->protocol);
  }

  static std::size_t append_response(char* bytes, std::size_t /*one*/, std::size_t size, void* context) {
    auto& response = *static_cast<std::string*>(context);
    if (response.size() + size > kMaxResponseBytes) return 0;
    response.append(bytes, size);
    return size;
  }

  void finish_attempts() {
    int queued_count = 0;
    while (const CURLMsg* message = curl_multi_info_read(multi_.get(), &queued_count)) {
      const auto attempt = std::ranges::find_if(
          attempts_, [&](const Attempt& other) { return other.handle.get() == message->easy_handle; });
      Request& request = *attempt->request;
      std::string& error = servers_[attempt->server_index].error;
      error = get_attempt_error(*attempt, message->data.result);
      if (error.empty()) error = record_vote(*attempt);
      if (error.empty() && !request.callers.empty()) {
        preferred_server_index_ = attempt->server_index;
        latest_latency_ = get_time() - attempt->start_time;
        const HttpResult result{.body = std::move(attempt->response)};
        for (Caller& caller : std::exchange(request.callers, {})) {
          if (attempt->number >= caller.min_attempt_number) {
            caller.callback(result);
          } else {
            add_caller(request.http, std::move(caller));
          }
        }
      } else if (request.attempt_count < servers_.size()) {
        request.next_attempt_time = {};
      }
      attempts_.erase(attempt);
    }
  }

  /// Returns why the attempt's response does not count, or an empty string.
  std::string record_vote(const Attempt& attempt) {
    const std::optional<std::uint64_t> cluster_id = parse_cluster_id_(attempt.response);
    if (!cluster_id) return "its response is not one of etcd";
    servers_[attempt.server_index].has_answered = true;
    vote_.record_answer(attempt.server_index, *cluster_id, get_time());
    return vote_.is_outvoted(attempt.server_index, get_time()) ? kOutvotedError : "";
  }

  static std::string get_attempt_error(const Attempt& attempt, CURLcode result) {
    if (result != CURLE_OK)
      return attempt.error[0] != '\0' ? attempt.error.data() : curl_easy_strerror(result);
    long status = 0;
    curl_easy_getinfo(attempt.handle.get(), CURLINFO_RESPONSE_CODE, &status);
    if (status == 200) return {};
    std::string excerpt = attempt.response.substr(0, 200);
    std::ranges::replace_if(
        excerpt, [](char character) { return character < ' ' || character > '~'; }, ' ');
    return fmt::format("HTTP status {}: {}", status, excerpt);
  }

  std::string describe_servers() const {
    std::vector<std::string> descriptions;
    for (std::size_t index = 0; index < servers_.size(); ++index) {
      const Server& server = servers_[index];
      const std::string error = vote_.is_outvoted(index, get_time()) ? kOutvotedError : server.error;
      descriptions.push_back(fmt::format("{} ({})", server.url, error.empty() ? "timeout" : error));
    }
    return fmt::format("{}", fmt::join(descriptions, ", "));
  }

  EtcdOptions options_;
  HttpRequest keepalive_;
  ClusterIdParser parse_cluster_id_;
  ClusterVote vote_;
  const TimePoint vote_deadline_ =
      get_time() + std::min<Duration>(kMaxVoteDuration, Duration(options_.timeout) / 4);
  std::unique_ptr<CURLM, CurlDeleter<curl_multi_cleanup>> multi_;
  std::vector<Server> servers_;
  std::size_t preferred_server_index_ = 0;
  /// Of the latest attempt that has answered a caller.
  Duration latest_latency_ = milliseconds(100);
  std::uint64_t last_attempt_number_ = 0;
  std::list<std::shared_ptr<Request>> requests_;
  std::list<Attempt> attempts_;
  std::mutex mutex_;
  /// Guarded by `mutex_`.
  std::vector<std::pair<HttpRequest, Caller>> new_callers_;
  std::jthread thread_;
};

HedgedHttpClient::HedgedHttpClient(const std::vector<std::string>& urls, const EtcdOptions& options,
                                   HttpRequest keepalive, ClusterIdParser parse_cluster_id)
    : loop_(std::make_unique<Loop>(urls, options, std::move(keepalive), parse_cluster_id)) {}

HedgedHttpClient::~HedgedHttpClient() = default;

void HedgedHttpClient::post_request(HttpRequest request, ResultCallback callback) {
  loop_->post_request(std::move(request), std::move(callback));
}

}  // namespace crpc::replication::detail
