#pragma once

#include "http_api/outcome_pages.hpp"

namespace proofledger {

struct SubscriptionOptions {
  StreamStart start;
  /// Empty for all accounts of the token.
  std::optional<AccountId> account_id;
  bool includes_receipts = false;
};

/// Sends the outcomes of some accounts as server-sent events, each once and in order. It takes them from the feed while
/// the client keeps up, and otherwise from the history. At most one part of the response is unsent at a time.
class OutcomeSubscription : public std::enable_shared_from_this<OutcomeSubscription> {
 public:
  /// Calls its argument when a query of the history may start. That gets the callback which ends the query's turn.
  using QueryLimiter = std::function<void(std::function<void(Callback)>)>;

  OutcomeSubscription(HttpExchangePtr exchange, SubscriptionOptions options, QueryLimiter limit_query);

  /// The feed keeps the subscription alive until `on_ended`.
  void start(Callback on_ended);
  /// Unless something else is being sent, sends the cursor after the blocks that had no outcome.
  void send_heartbeat();
  void end_subscription(const QueryError& error);

 private:
  void handle_notice(const FeedNotice& notice);
  void send_next_part();
  /// Returns false if the feed has dropped the block of the first notice.
  bool try_send_notices();
  void send_query();
  void handle_answer(const Answer& answer);
  void send_part(std::function<HttpResponse()> format_part);

  const HttpExchangePtr exchange_;
  SubscriptionOptions options_;
  const QueryLimiter limit_query_;
  /// All selected outcomes before it have been sent.
  OutcomePosition position_ = options_.start.cursor.position;
  /// Each reported block from this height on that has unsent outcomes is in `notices_`.
  Height first_live_height_ = 0;
  std::vector<FeedNotice> notices_;
  /// Set while a query has its turn.
  Callback end_query_turn_;
  /// A query, a job or a write is in progress, or the subscription has ended.
  bool is_busy_ = false;
  bool has_sent_part_ = false;
};

}  // namespace proofledger
