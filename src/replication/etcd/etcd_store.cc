#include "crpc/replication/etcd_store.h"

#include <fmt/format.h>
#include <openssl/evp.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "replication/etcd/hedged_http_client.h"
#include "replication/store/record_format.h"
#include "replication/store/store_request.h"

namespace crpc::replication {
namespace detail {
namespace {

using nlohmann::json;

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

/// Returns the body of a Txn request. Its only or last operation reads the result.
json make_transaction(const StoreRequest& request) {
  const std::string service_key = "/crpc/" + escape_service_name(request.service);
  const std::string key = encode_base64(
      service_key + "/" + (request.shard_index ? format_record_name(*request.shard_index) : ""));
  json range = {{"key", key}};
  if (!request.shard_index) range["range_end"] = encode_base64(service_key + static_cast<char>('/' + 1));
  const json read = {{"request_range", range}};
  if (!request.replacement) return {{"success", json::array({read})}};

  json comparison = {{"key", key}, {"result", "EQUAL"}};
  if (request.expected) {
    comparison.update({{"target", "VALUE"}, {"value", encode_base64(encode_record(*request.expected))}});
  } else {
    comparison.update({{"target", "CREATE"}, {"create_revision", "0"}});
  }
  const json write = {
      {"request_put", {{"key", key}, {"value", encode_base64(encode_record(*request.replacement))}}}};
  return {{"compare", json::array({comparison})},
          {"success", json::array({write, read})},
          {"failure", json::array({read})}};
}

StoreReply parse_transaction_reply(const HttpResult& result) {
  if (!result.error.empty()) return {.error = "no etcd member answered: " + result.error};
  try {
    const json document = json::parse(result.body);
    const json& responses = document.at("responses");
    StoreReply reply;
    for (const json& pair :
         responses.at(responses.size() - 1).at("response_range").value("kvs", json::array())) {
      reply.records.push_back(decode_record(decode_base64(pair.value("value", "")),
                                            "etcd:" + decode_base64(pair.value("key", ""))));
    }
    return reply;
  } catch (const json::exception& error) {
    return {.error = fmt::format("the reply of etcd is not a transaction response: {}", error.what())};
  } catch (const Error& error) {
    return {.error = error.what()};
  }
}

class EtcdStore final : public RequestStore {
 public:
  EtcdStore(const std::vector<std::string>& member_urls, const EtcdOptions& options)
      : client_(member_urls, options, make_transaction({.service = "", .shard_index = 0}).dump()) {}

 private:
  void submit_request(StoreRequest request, ReplyCallback callback) override {
    client_.post_request(make_transaction(request).dump(),
                         [callback = std::move(callback)](const HttpResult& result) {
                           callback(parse_transaction_reply(result));
                         });
  }

  HedgedHttpClient client_;
};

std::vector<std::string> parse_member_urls(std::string_view members, const EtcdOptions& options) {
  const bool has_tls_files =
      !options.ca_file.empty() || !options.certificate_file.empty() || !options.key_file.empty();
  std::vector<std::string> urls;
  for (std::size_t start = 0; start <= members.size();) {
    const std::string_view member = members.substr(start, members.find(',', start) - start);
    start += member.size() + 1;
    if (has_tls_files && member.starts_with("http://")) {
      throw Error(fmt::format("the etcd member '{}' has no TLS, but a TLS file is set", member));
    }
    const bool has_scheme = member.starts_with("http://") || member.starts_with("https://");
    const std::string_view default_scheme = has_tls_files ? "https://" : "http://";
    const std::optional<std::string> url =
        make_url(fmt::format("{}{}", has_scheme ? "" : default_scheme, member), "/v3/kv/txn");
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
  return std::make_shared<detail::EtcdStore>(
      detail::parse_member_urls(location.substr(kScheme.size()), options), options);
}

}  // namespace crpc::replication
