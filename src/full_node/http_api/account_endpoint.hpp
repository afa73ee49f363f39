#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "api/payment_status.hpp"
#include "http_api/http_parameters.hpp"
#include "sessions/client_service.hpp"
#include "sessions/status_read.hpp"

namespace proofledger {

/// Serves GET /v1/accounts/ID and /v1/accounts/ID/payment, the most frequent requests, without an HttpExchange. It must
/// outlive its reads.
class AccountEndpoint {
 public:
  AccountEndpoint(Scheduler& scheduler, ClientService& service) : scheduler_(scheduler), service_(service) {}

  Status start_read(GrantPtr grant, HttpParameters& parameters, const HttpResponder& responder);
  /// `grant` must have no query quota. Calls `on_declined` instead of `responder` if the read needs an HttpExchange.
  Status start_status_read(GrantPtr grant, HttpParameters parameters, const HttpResponder& responder,
                           Callback on_declined);

 private:
  using SharedText = std::shared_ptr<const std::string>;

  struct OpenRead {
    HttpResponder responder;
    bool allows_stale_state = false;
    std::optional<KnownBlock> known_block;
    std::atomic_flag has_response;

    /// Thread-safe. Only the first call has an effect.
    void send_response(HttpResponse response) {
      if (!has_response.test_and_set()) responder(std::move(response));
    }
  };

  /// Takes the last of the parameters, and starts the timeout.
  Result<std::shared_ptr<OpenRead>> open_read(HttpParameters& parameters, const HttpResponder& responder);
  /// Responds to the reads that have timed out, and repeats while any is open.
  void expire_reads();
  // These four are thread-safe.
  void finish_read(OpenRead& read, HttpResponse response) const;
  HttpResponse format_status(const PaymentRequest& request, StatusReport report);
  HttpResponse format_report(const AccountReport& report, std::optional<Height> known_height);
  /// Returns the JSON of the finality proof, which all responses for `height` share.
  Result<SharedText> format_finality(Height height);

  Scheduler& scheduler_;
  ClientService& service_;
  StatusService& status_service_ = dynamic_cast<StatusService&>(service_);
  const HeaderStore& header_store_ = service_.get_header_store();
  /// With ascending deadlines. Used on the protocol thread.
  std::deque<std::pair<TimePoint, std::weak_ptr<OpenRead>>> open_reads_;
  std::mutex mutex_;
  /// Of the last few heights. Guarded by mutex_.
  std::deque<std::pair<Height, SharedText>> finality_texts_;
};

}  // namespace proofledger
