#pragma once

// Delivers a stream in order and at least once: the stored cursor passes an outcome only after a 2xx response.

#include "stream/outcome_stream.hpp"
#include "webhook/webhook_endpoint.hpp"

namespace proofledger {

struct DeliveryOptions {
  /// Unset for the whole ledger.
  std::optional<AccountId> account_id;
  std::filesystem::path state_directory;
  /// Only for a new state directory, which by default starts after the current block.
  std::optional<Height> first_height;
  uint32_t batch_size = 100;
  bool includes_receipts = false;
  /// Ends at the block that was current at the start.
  bool ends_when_current = false;
  /// For one request or one read of the stream.
  uint32_t attempt_count_max = UINT32_MAX;
  std::function<void(std::string_view)> log_line;
};

struct DeliveryTotals {
  uint64_t event_count = 0;
  uint64_t request_count = 0;
};

/// Returns only on an error, or with ends_when_current. The process may be killed at any time. A failure to store the
/// cursor throws IoError.
Result<DeliveryTotals> deliver_outcomes(Client& client, WebhookEndpoint& endpoint, const DeliveryOptions& options);

}  // namespace proofledger
