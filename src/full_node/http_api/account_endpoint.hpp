#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "http_api/http_parameters.hpp"
#include "sessions/client_service.hpp"

namespace proofledger {

/// Serves GET /v1/accounts/ID, the most frequent request, without an HttpExchange. It must outlive its reads.
class AccountEndpoint {
 public:
  AccountEndpoint(Scheduler& scheduler, ClientService& service) : scheduler_(scheduler), service_(service) {}

  Status start_read(GrantPtr grant, HttpParameters& parameters, const HttpResponder& responder);

 private:
  using SharedText = std::shared_ptr<const std::string>;

  struct OpenRead {
    HttpResponder responder;
    std::atomic_flag has_response;

    /// Thread-safe. Only the first call has an effect.
    void send_response(HttpResponse response) {
      if (!has_response.test_and_set()) responder(std::move(response));
    }
  };

  /// Responds to the reads that have timed out, and repeats while any is open.
  void expire_reads();
  // These two are thread-safe.
  HttpResponse format_report(const AccountReport& report, std::optional<Height> known_height);
  /// Returns the JSON of the finality proof, which all responses for `height` share.
  Result<SharedText> format_finality(Height height);

  Scheduler& scheduler_;
  ClientService& service_;
  const HeaderStore& header_store_ = service_.get_header_store();
  /// With ascending deadlines. Used on the protocol thread.
  std::deque<std::pair<TimePoint, std::weak_ptr<OpenRead>>> open_reads_;
  std::mutex mutex_;
  /// Of the last few heights. Guarded by mutex_.
  std::deque<std::pair<Height, SharedText>> finality_texts_;
};

}  // namespace proofledger
