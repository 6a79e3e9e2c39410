#include "common/bulk_calls.h"

namespace ledger {
namespace {

struct VerificationTask {
  crpc::Endpoint* endpoint;
  crpc::Buffer message;
  SlicedVerifier verifier;
  std::function<void(bool)> callback;

  void operator()() {
    const bool is_intact = verifier.verify_slice();
    if (!is_intact || verifier.is_finished()) return callback(is_intact);
    endpoint->schedule_task({}, std::move(*this));
  }
};

}  // namespace

void verify_in_slices(crpc::Endpoint& endpoint, const crpc::Buffer& message,
                      const std::function<void(bool)>& callback) {
  VerificationTask{&endpoint, message, SlicedVerifier(message.get_view()), callback}();
}

void issue_bulk_call(crpc::Endpoint& endpoint, const crpc::Session& session, const BulkRequest& request,
                     const crpc::CallOptions& options,
                     std::function<void(std::string_view, std::string_view)> callback) {
  session.call(
      kBulkMethod, request.message, options,
      [&endpoint, fields = request.fields, callback = std::move(callback)](const crpc::CallResult& result) {
        if (!result.is_ok()) return callback(to_string(result.status), result.get_error_message());
        if (result.response().size() != fields.response_bytes ||
            decode_bulk_header(result.response()) != fields) {
          return callback("wrong_response", "the header of a bulk response does not match its request");
        }
        verify_in_slices(endpoint, result.share_response(), [callback](bool is_intact) {
          if (is_intact) return callback("ok", "");
          callback("wrong_response", "the padding of a bulk response is corrupt");
        });
      });
}

}  // namespace ledger
