#include "http_api/outcome_subscription.hpp"

#include "base/hex.hpp"
#include "http_api/http_responses.hpp"
#include "ledger/effects.hpp"

namespace proofledger {
namespace {

/// The total weight of the entries of one part. It bounds the memory of a slow reader.
constexpr uint32_t part_weight_max = 1000;
constexpr size_t notice_count_max = 64;
constexpr Duration overload_retry_delay = 100ms;

/// Consecutive entries of a selection.
struct FeedSlice {
  std::shared_ptr<const FeedBlock> block;
  std::span<const uint32_t> entry_indexes;
  OutcomePosition next_position;
};

size_t get_entry_weight(const OutcomeEntry& entry) {
  return is_governance_change(entry.operation) ? part_weight_max : get_weight(entry.operation);
}

HashPrefixes make_hash_prefixes(const BlockReference& block) {
  return {{block.height, format_hex(block.header_hash).substr(0, cursor_hash_digit_count)}};
}

std::string format_event(const CursorChain& chain, const OutcomesAnswer& page, const HashPrefixes& prefixes) {
  return fmt::format("event: outcomes\nid: {}\ndata: {}\n\n",
                     format_stream_cursor(make_resume_cursor(page.next_position, prefixes, chain.get_generation())),
                     make_outcomes_response(page, prefixes, chain.get_generation()).body);
}

std::string format_slice(const CursorChain& chain, const FeedSlice& slice, bool includes_receipts) {
  OutcomesAnswer page{.finalized_height = slice.block->reference.height, .next_position = slice.next_position};
  std::vector<uint32_t> outcome_indexes;
  for (const uint32_t index : slice.entry_indexes) {
    outcome_indexes.push_back(page.entries.emplace_back(slice.block->page.entries[index]).position.index);
  }
  if (includes_receipts) page.receipts.push_back(slice.block->create_receipts(std::move(outcome_indexes)));
  return format_event(chain, page, make_hash_prefixes(slice.block->reference));
}

HttpResponse make_event_response(std::string events) {
  // nginx would buffer the events without this header.
  return {.content_type = event_stream_type, .body = std::move(events), .headers = {{"X-Accel-Buffering", "no"}}};
}

}  // namespace

OutcomeSubscription::OutcomeSubscription(HttpExchangePtr exchange, SubscriptionOptions options,
                                         QueryLimiter limit_query)
    : exchange_(std::move(exchange)), options_(std::move(options)), limit_query_(std::move(limit_query)) {}

void OutcomeSubscription::start(Callback on_ended) {
  ClientService& service = exchange_->get_service();
  const auto self = shared_from_this();
  first_live_height_ = service.get_heights().finalized_height + 1;
  const auto watcher_id =
      service.get_outcome_feed().add_watcher(select_accounts(exchange_->get_grant_pointer(), options_.account_id),
                                             std::bind_front(&OutcomeSubscription::handle_notice, self));
  // The feed's reference outlives these handlers, and avoids a cycle with the exchange.
  const auto handle_cancellation = [this] {
    end_subscription(
        exchange_->is_cancelled()
            ? QueryError{"not_ready", "the client has closed the connection", true}
            : QueryError{"overloaded", "the node is at its limit of connections, and the token has the most", true});
  };
  exchange_->set_end_handlers(handle_cancellation, [this, &service, watcher_id, on_ended = std::move(on_ended)] {
    const auto alive = shared_from_this();
    is_busy_ = true;
    service.get_outcome_feed().remove_watcher(watcher_id);
    on_ended();
    if (end_query_turn_) std::exchange(end_query_turn_, {})();
  });
  send_next_part();
}

void OutcomeSubscription::send_heartbeat() {
  if (is_busy_) return;
  ClientService& service = exchange_->get_service();
  const std::optional<BlockReference> block = service.get_outcome_feed().get_reported_block();
  std::string text = ":\n\n";
  if (block && block->height >= position_.height) {
    position_ = {block->height + 1, 0};
    const StreamCursor cursor =
        make_resume_cursor(position_, make_hash_prefixes(*block), CursorChain(service).get_generation());
    text = fmt::format("id: {}\n\n", format_stream_cursor(cursor));
  }
  send_part([text] { return make_event_response(text); });
}

void OutcomeSubscription::end_subscription(const QueryError& error) {
  const auto self = shared_from_this();
  exchange_->finish_with_error(error);
}

void OutcomeSubscription::handle_notice(const FeedNotice& notice) {
  if (notice.block.expired() || notices_.size() == notice_count_max) {
    first_live_height_ = std::max(first_live_height_, notice.height + 1);
    notices_.clear();
  } else {
    notices_.push_back(notice);
  }
  send_next_part();
}

void OutcomeSubscription::send_next_part() {
  if (is_busy_) return;
  if (has_sent_part_ && position_.height >= first_live_height_ && try_send_notices()) return;
  is_busy_ = true;
  limit_query_([weak_self = weak_from_this()](Callback end_turn) {
    const auto self = weak_self.lock();
    if (!self || self->exchange_->is_finished()) return end_turn();
    self->end_query_turn_ = std::move(end_turn);
    self->send_query();
  });
}

bool OutcomeSubscription::try_send_notices() {
  std::vector<FeedSlice> slices;
  size_t weight = 0;
  while (weight < part_weight_max) {
    std::erase_if(notices_, [this](const FeedNotice& notice) { return notice.height < position_.height; });
    if (notices_.empty()) break;
    const FeedNotice& notice = notices_.front();
    position_ = std::max(position_, {notice.height, 0});
    const auto block = notice.block.lock();
    if (!block) {
      first_live_height_ = notice.height + 1;
      if (slices.empty()) return false;
      break;
    }
    const std::vector<uint32_t>& selection = block->selections[notice.selection_index];
    const auto get_position = [&](uint32_t index) { return block->page.entries[index].position; };
    const auto begin = std::ranges::lower_bound(selection, position_, {}, get_position);
    auto end = begin;
    while (end != selection.end() && weight < part_weight_max) weight += get_entry_weight(block->page.entries[*end++]);
    position_ = end != selection.end() ? get_position(*end) : OutcomePosition{notice.height + 1, 0};
    if (begin != end) slices.push_back({block, {begin, end}, position_});
  }
  if (slices.empty()) return true;
  send_part([chain = CursorChain(exchange_->get_service()), slices = std::move(slices),
             includes_receipts = options_.includes_receipts] {
    std::string events;
    for (const FeedSlice& slice : slices) events += format_slice(chain, slice, includes_receipts);
    return make_event_response(std::move(events));
  });
  return true;
}

void OutcomeSubscription::send_query() {
  const Height finalized_height = exchange_->get_service().get_heights().finalized_height;
  // A stream claims no currency, so it needs the holders' confirmation only for a cursor that is ahead of this node.
  const bool is_ahead = get_cursor_height(position_) > finalized_height;
  const OutcomesQuery query{.first_position = position_,
                            .last_height = is_ahead ? std::nullopt : std::optional(finalized_height),
                            .account_id = options_.account_id,
                            .entry_count_max = part_weight_max,
                            .includes_receipts = options_.includes_receipts,
                            .includes_currencies = true,
                            .selects_granted_accounts = !options_.account_id};
  exchange_->send_query(query, std::bind_front(&OutcomeSubscription::handle_answer, shared_from_this()));
}

void OutcomeSubscription::handle_answer(const Answer& answer) {
  if (const auto* error = std::get_if<QueryError>(&answer)) {
    if (error->code != "overloaded") return end_subscription(*error);
    return exchange_->schedule(overload_retry_delay, [this] { send_query(); });
  }
  std::exchange(end_query_turn_, {})();
  const auto& page = std::get<OutcomesAnswer>(answer);
  StreamStart start = options_.start;
  start.is_resumed &= !has_sent_part_;
  send_part([chain = CursorChain(exchange_->get_service()), start, position = position_, page] {
    if (auto problem = find_page_problem(chain, start, page)) return std::move(*problem);
    return make_event_response(format_event(chain, page, read_hash_prefixes(chain.header_store, position, page)));
  });
  position_ = page.next_position;
}

void OutcomeSubscription::send_part(std::function<HttpResponse()> format_part) {
  is_busy_ = true;
  has_sent_part_ = true;
  exchange_->send_events(std::move(format_part), [this] {
    is_busy_ = false;
    send_next_part();
  });
}

}  // namespace proofledger
