#pragma once

// What the long polls and the subscriptions of the outcome stream share.

#include "http_api/http_exchange.hpp"
#include "http_api/http_parameters.hpp"

namespace proofledger {

/// What the cursors of a page are checked against and refer to. A worker may use it.
struct CursorChain {
  /// Call it after the page is read, so that it has every generation up to the page's end.
  explicit CursorChain(const ClientService& service)
      : header_store(service.get_header_store()),
        generations(service.get_executor().get_finalized_registry().generations),
        finalized_height(service.get_executor().get_finalized_height()),
        has_state(service.get_executor().get_account_count() != 0) {}

  /// Returns false if `generations` may lack one up to `height`, because the producer is replacing its state.
  bool covers_height(Height height) const { return has_state && height <= finalized_height; }
  CursorGeneration get_generation() const { return make_cursor_generation(generations); }

  const HeaderStore& header_store;
  std::vector<Generation> generations;
  Height finalized_height;
  bool has_state;
};

struct StreamStart {
  StreamCursor cursor;
  /// False for a start that the client chose by its height, which depends on no earlier block.
  bool is_resumed = false;
};

/// Reads "cursor" or "from_height".
StreamStart take_stream_start(HttpParameters& parameters, Height default_height);
/// Returns the response to a request from `start` whose page cannot be served. Blocking.
std::optional<HttpResponse> find_page_problem(const CursorChain& chain, const StreamStart& start,
                                              const OutcomesAnswer& page);
/// Returns the account, or without one all that the token covers.
GrantPtr select_accounts(const GrantPtr& grant, std::optional<AccountId> account_id);

/// Serves GET /v1/outcomes.
Status get_outcomes(const HttpExchangePtr& exchange, HttpParameters& parameters, const std::string& body);

}  // namespace proofledger
