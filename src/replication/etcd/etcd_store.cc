#include "crpc/replication/etcd_store.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <openssl/evp.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "replication/etcd/hedged_http_client.h"
#include "replication/store/record_format.h"
#include "replication/store/store_request.h"
#include "util/entropy.h"

namespace crpc::replication {
namespace detail {
namespace {

using nlohmann::json;

constexpr const char* kTransactionPath = "v3/kv/txn";
/// No escaped service name has a dot.
constexpr const char* kIdentityKey = "/crpc/.identity";
/// A new or restored cluster starts at a Raft index of about 10. The identity of a new one is rewritten until
/// it is well beyond that.
constexpr std::uint64_t kMinRaftIndex = 40;
constexpr int kMaxAttempts = 100;

std::string encode_base64(std::string_view bytes) {
  std::string text((bytes.size() + 2) / 3 * 4, '\0');
  EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()),
                  reinterpret_cast<const unsigned char*>(bytes.data()), static_cast<int>(bytes.size()));
  return text;
}

std::string decode_base64(std::string_view text) {
  std::string bytes(text.size(), '\0');
  const int padded_size =
      EVP_DecodeBlock(reinterpret_cast<unsigned char*>(bytes.data()),
                      reinterpret_cast<const unsigned char*>(text.data()), static_cast<int>(text.size()));
  const auto padding_size = std::ranges::count(text, '=');
  if (padded_size < padding_size) throw Error("etcd sent invalid base64");
  bytes.resize(padded_size - padding_size);
  return bytes;
}

/// The gateway writes 64-bit integers as strings, and omits zeros.
std::uint64_t parse_integer(const json& object, const char* name) {
  return json::parse(object.value(name, "0")).get<std::uint64_t>();
}

std::uint64_t get_cluster_id(const json& document) {
  return parse_integer(document.at("header"), "cluster_id");
}

std::optional<std::uint64_t> parse_cluster_id(const std::string& body) {
  try {
    return get_cluster_id(json::parse(body));
  } catch (const json::exception&) {
    return std::nullopt;
  }
}

/// Returns the alarms in a member's Status, such as NOSPACE, or an empty string.
std::string describe_alarms(const json& status) {
  std::vector<std::string> alarms = status.value("errors", std::vector<std::string>{});
  std::erase_if(alarms, [](const std::string& error) { return error.find("alarm:") == std::string::npos; });
  return alarms.empty() ? "" : fmt::format("etcd reports {}", fmt::join(alarms, ", "));
}

json make_read(const std::string& key) { return {{"request_range", {{"key", encode_base64(key)}}}}; }

json make_write(const std::string& key, std::string_view value) {
  return {{"request_put", {{"key", encode_base64(key)}, {"value", encode_base64(value)}}}};
}

/// Returns a Txn request. Its last two operations read kIdentityKey and the result.
HttpRequest make_transaction(const StoreRequest& request) {
  const std::string service_key = "/crpc/" + escape_service_name(request.service);
  const std::string key =
      service_key + "/" + (request.shard_index ? format_record_name(*request.shard_index) : "");
  json read = make_read(key);
  if (!request.shard_index)
    read["request_range"]["range_end"] = encode_base64(service_key + static_cast<char>('/' + 1));
  const json reads = json::array({make_read(kIdentityKey), read});
  if (!request.replacement) return {kTransactionPath, json{{"success", reads}}.dump()};

  json comparison = {{"key", encode_base64(key)}, {"result", "EQUAL"}};
  if (request.expected) {
    comparison.update({{"target", "VALUE"}, {"value", encode_base64(encode_record(*request.expected))}});
  } else {
    comparison.update({{"target", "CREATE"}, {"create_revision", "0"}});
  }
  json success = reads;
  success.insert(success.begin(), make_write(key, encode_record(*request.replacement)));
  // Calls wait for a takeover, and a member of etcd may have failed together with the primary.
  const bool replaces_primary =
      request.expected && request.expected->epoch > 0 && request.replacement->epoch > request.expected->epoch;
  return {kTransactionPath,
          json{{"compare", json::array({comparison})}, {"success", success}, {"failure", reads}}.dump(),
          /*is_write=*/true, /*is_urgent=*/replaces_primary};
}

/// `offset` counts the responses of a Txn from the end.
json get_key_values(const json& document, std::size_t offset) {
  const json& responses = document.at("responses");
  return responses.at(responses.size() - offset).at("response_range").value("kvs", json::array());
}

/// The value of kIdentityKey. All is zero if the key is missing.
struct StoreIdentity {
  StoreId id = 0;
  std::uint64_t cluster_id = 0;
  /// An index of etcd's Raft log that precedes the key's last write.
  std::uint64_t raft_index = 0;
  /// Of that write.
  std::uint64_t mod_revision = 0;
};

StoreIdentity parse_identity(const json& document) {
  const json pairs = get_key_values(document, 2);
  if (pairs.empty()) return {};
  const json value = json::parse(decode_base64(pairs[0].value("value", "")));
  return {value.at("id"), value.at("cluster_id"), value.at("raft_index"),
          parse_integer(pairs[0], "mod_revision")};
}

StoreReply parse_store_reply(const StoreRequest& request, const json& document) {
  StoreReply reply{.store_id = parse_identity(document).id};
  std::exception_ptr format_error;
  for (const json& pair : get_key_values(document, 1)) {
    try {
      reply.records.push_back(decode_record(decode_base64(pair.value("value", "")),
                                            "etcd:" + decode_base64(pair.value("key", ""))));
    } catch (const RecordFormatError&) {
      format_error = std::current_exception();
      continue;
    }
    // Each swap adds 1 to both. Their difference changes when another program puts an earlier value back.
    if (request.shard_index) reply.store_id += parse_integer(pair, "version") - reply.records.back().revision;
  }
  if (format_error && reply.records.empty()) std::rethrow_exception(format_error);
  return reply;
}

/// Returns what should replace `identity`, given the Status of a member that has applied its last write.
///
/// A restored snapshot keeps the keys and their revisions, and with the same flags also the cluster id. But
/// its Raft log starts again at index 1. Without a restore, each revision since that write has taken an
/// entry.
std::optional<StoreIdentity> renew_identity(const StoreIdentity& identity, const json& status) {
  StoreIdentity renewed{identity.id, get_cluster_id(status), parse_integer(status, "raftIndex"),
                        identity.mod_revision};
  const std::uint64_t later_revision_count =
      parse_integer(status.at("header"), "revision") - identity.mod_revision;
  if (identity.id == 0 || renewed.cluster_id != identity.cluster_id ||
      renewed.raft_index <= identity.raft_index + later_revision_count) {
    renewed.id = crpc::detail::draw_random<StoreId>(crpc::detail::fill_from_system_entropy) | 1;
  } else if (identity.raft_index >= kMinRaftIndex && renewed.raft_index < 2 * identity.raft_index) {
    return std::nullopt;
  }
  return renewed;
}

HttpRequest make_identity_write(const StoreIdentity& identity) {
  const json comparison = {{"key", encode_base64(kIdentityKey)},
                           {"result", "EQUAL"},
                           {"target", "MOD"},
                           {"mod_revision", std::to_string(identity.mod_revision)}};
  const json value = {
      {"id", identity.id}, {"cluster_id", identity.cluster_id}, {"raft_index", identity.raft_index}};
  return {kTransactionPath,
          json{{"compare", json::array({comparison})},
               {"success", json::array({make_write(kIdentityKey, value.dump())})}}
              .dump(),
          /*is_write=*/true};
}

class EtcdStore final : public RequestStore {
 public:
  EtcdStore(const std::vector<std::string>& member_urls, const EtcdOptions& options)
      : retained_revisions_(options.retained_revisions),
        client_(member_urls, options, make_transaction({.service = "", .shard_index = 0}), parse_cluster_id) {
  }

 private:
  struct Operation {
    StoreRequest request;
    ReplyCallback callback;
    int attempt_count = 0;
  };
  using SharedOperation = std::shared_ptr<Operation>;

  void submit_request(StoreRequest request, ReplyCallback callback) override {
    run_transaction(std::make_shared<Operation>(Operation{std::move(request), std::move(callback)}));
  }

  /// Passes the response to `handle_response`, or an error to the operation's callback.
  template <class HandleResponse>
  void post_request(const SharedOperation& operation, const HttpRequest& request,
                    HandleResponse handle_response) {
    client_.post_request(request, [operation, handle_response](const HttpResult& result) {
      if (!result.error.empty())
        return operation->callback({.error = "no etcd member answered: " + result.error});
      try {
        handle_response(json::parse(result.body));
      } catch (const json::exception& error) {
        operation->callback(
            {.error = fmt::format("the reply of etcd is not a transaction response: {}", error.what())});
      } catch (const Error& error) {
        operation->callback({.error = error.what()});
      }
    });
  }

  /// A write takes one round trip, because a takeover waits for it. It is always decided on a read.
  void run_transaction(const SharedOperation& operation) {
    if (++operation->attempt_count > kMaxAttempts)
      return operation->callback(
          {.error = fmt::format("no etcd member has confirmed the key {} in {} attempts", kIdentityKey,
                                kMaxAttempts)});
    post_request(operation, make_transaction(operation->request), [this, operation](const json& document) {
      StoreReply reply = parse_store_reply(operation->request, document);
      if (!operation->request.replacement)
        return verify_identity(operation, get_cluster_id(document), parse_identity(document),
                               std::move(reply));
      for (const json& pair : get_key_values(document, 1))
        compact_history(parse_integer(pair, "mod_revision"));
      operation->callback(std::move(reply));
    });
  }

  /// `cluster_id` is that of the member that has sent `identity` and `reply`.
  void verify_identity(const SharedOperation& operation, std::uint64_t cluster_id,
                       const StoreIdentity& identity, StoreReply reply) {
    post_request(operation, {"v3/maintenance/status", "{}"},
                 [this, operation, cluster_id, identity, reply = std::move(reply)](const json& status) {
                   if (get_cluster_id(status) != cluster_id ||
                       parse_integer(status.at("header"), "revision") < identity.mod_revision)
                     return run_transaction(operation);
                   const std::optional<StoreIdentity> renewed = renew_identity(identity, status);
                   if (!renewed) {
                     StoreReply verified_reply = reply;
                     verified_reply.write_error = describe_alarms(status);
                     return operation->callback(std::move(verified_reply));
                   }
                   post_request(operation, make_identity_write(*renewed),
                                [this, operation](const json&) { run_transaction(operation); });
                 });
  }

  /// Only the writers of a few revisions compact, so processes need no coordination.
  void compact_history(std::uint64_t revision) {
    if (retained_revisions_ == 0 || revision % retained_revisions_ != 0 || revision == retained_revisions_)
      return;
    client_.post_request(
        {"v3/kv/compaction", json{{"revision", std::to_string(revision - retained_revisions_)}}.dump(),
         /*is_write=*/true},
        [](const HttpResult&) {});
  }

  const std::uint64_t retained_revisions_;
  HedgedHttpClient client_;
};

std::vector<std::string> parse_member_urls(std::string_view members, const EtcdOptions& options) {
  const bool has_tls_files =
      !options.ca_file.empty() || !options.certificate_file.empty() || !options.key_file.empty();
  const bool has_tls = has_tls_files || members.find("https://") != std::string_view::npos;
  std::vector<std::string> urls;
  for (std::size_t start = 0; start <= members.size();) {
    const std::string_view member = members.substr(start, members.find(',', start) - start);
    start += member.size() + 1;
    if (has_tls_files && member.starts_with("http://")) {
      throw Error(fmt::format("the etcd member '{}' has no TLS, but a TLS file is set", member));
    }
    const bool has_scheme = member.starts_with("http://") || member.starts_with("https://");
    const std::string_view default_scheme = has_tls ? "https://" : "http://";
    const std::optional<std::string> url =
        make_url(fmt::format("{}{}", has_scheme ? "" : default_scheme, member));
    if (!url) throw Error(fmt::format("invalid etcd member '{}'; expected HOST:PORT", member));
    urls.push_back(*url);
  }
  return urls;
}

}  // namespace
}  // namespace detail

std::shared_ptr<ConfigurationStore> open_store(std::string_view location, const EtcdOptions& options) {
  constexpr std::string_view kScheme = "etcd:";
  if (!location.starts_with(kScheme)) return open_store(location);
  if (options.certificate_file.empty() != options.key_file.empty()) {
    throw Error("etcd needs both certificate_file and key_file, or neither");
  }
  if (options.timeout < std::chrono::milliseconds(1) || options.timeout > std::chrono::minutes(1)) {
    throw Error(fmt::format("the etcd timeout is {} ns; expected 1 ms to 1 min", options.timeout.count()));
  }
  return detail::make_store<detail::EtcdStore>(
      detail::parse_member_urls(location.substr(kScheme.size()), options), options);
}

}  // namespace crpc::replication
