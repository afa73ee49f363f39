#include "wallet/confirmed_outcomes.hpp"

#include <condition_variable>
#include <map>
#include <ranges>
#include <set>

#include "wallet/page_size.hpp"

namespace proofledger {
namespace {

using Clock = std::chrono::steady_clock;
/// By producer index.
using Pages = std::map<uint32_t, OutcomesAnswer>;

/// Between two queries to a producer that lags.
constexpr Duration retry_delay = 100ms;
/// After it, all producers are asked, and two pages suffice even if they have different ends.
constexpr Duration agreement_timeout = 1500ms;

/// What the client's thread updates. It outlives the request.
struct Responses {
  std::mutex mutex;
  std::condition_variable has_changed;
  /// Only those that advance the position.
  Pages pages;
  /// The producers that are not asked again: their query is pending, has a page, or has failed for a lasting cause.
  std::set<uint32_t> asked_indexes;
  size_t pending_count = 0;
  std::string last_error = "no other producer answered";

  void add_response(uint32_t producer_index, OutcomePosition first_position, Result<Answer> answer) {
    const std::scoped_lock lock(mutex);
    --pending_count;
    if (!answer && answer.error().code != "producer_unknown") last_error = answer.error().message;
    if (answer && std::get<OutcomesAnswer>(*answer).next_position > first_position) {
      pages[producer_index] = std::get<OutcomesAnswer>(std::move(*answer));
      has_changed.notify_one();
    } else if (answer || (answer.error().code != "pruned" && answer.error().code != "producer_unknown")) {
      asked_indexes.erase(producer_index);
    }
  }
};

/// Returns the ends of `pages` in descending order. Two producers have covered the range up to the second.
std::vector<OutcomePosition> list_page_ends(const Pages& pages) {
  std::vector<OutcomePosition> ends;
  for (const OutcomesAnswer& page : std::views::values(pages)) ends.push_back(page.next_position);
  std::ranges::sort(ends, std::greater());
  return ends;
}

/// Returns at least two pages. Asks the producers of `previous_pages` first.
Result<Pages> fetch_pages(Client& client, const OutcomesQuery& query, const Pages& previous_pages, Duration timeout) {
  const uint32_t producer_count = client.get_epochs().get_chain()->get_member_count(NodeRole::producer);
  const Clock::time_point start_time = Clock::now();
  const auto responses = std::make_shared<Responses>();
  std::unique_lock lock(responses->mutex);
  while (true) {
    const auto age = Clock::now() - start_time;
    const std::vector<OutcomePosition> ends = list_page_ends(responses->pages);
    if (ends.size() >= 2 && (std::ranges::adjacent_find(ends) != ends.end() || age >= agreement_timeout ||
                             responses->pages.size() == producer_count)) {
      return responses->pages;
    }
    // A pending query has its own timeout, which allows for a quota.
    const bool may_ask = age < timeout && responses->asked_indexes.size() < producer_count;
    if (ends.size() < 2 && responses->pending_count == 0 && !may_ask) {
      return make_error("answer_unconfirmed",
                        "fewer than two producers list the outcomes of wallet {} at height {} ({}), and one could omit "
                        "a payment; repeat the command when two producers or archives with that block are reachable",
                        query.account_id.value(), query.first_position.height, responses->last_error);
    }
    const bool asks_all =
        previous_pages.empty() || age >= agreement_timeout || (age > retry_delay && responses->pending_count == 0);
    for (uint32_t index = 0; may_ask && index < producer_count; ++index) {
      if (!(asks_all || previous_pages.contains(index)) || !responses->asked_indexes.insert(index).second) continue;
      ++responses->pending_count;
      client.start_query(query, index, [responses, index, position = query.first_position](Result<Answer> answer) {
        responses->add_response(index, position, std::move(answer));
      });
    }
    responses->has_changed.wait_for(lock, retry_delay);
  }
}

}  // namespace

Status scan_confirmed_outcomes(Client& client, AccountId account_id, Height first_height, Height last_height,
                               Duration timeout, const OutcomeVisitor& visit,
                               std::optional<Clock::time_point> deadline) {
  OutcomesQuery query{.first_position = {std::max<Height>(first_height, 1), 0},
                      .last_height = last_height,
                      .account_id = account_id,
                      .entry_count_max = initial_page_size};
  Result<Pages> pages;
  while (query.first_position.height <= last_height) {
    if (!pages->empty() && deadline && Clock::now() >= *deadline) {
      return make_error("timeout", "the timeout ended at height {} of {}", query.first_position.height, last_height);
    }
    pages = fetch_pages(client, query, *pages, timeout);
    PROOFLEDGER_RETURN_IF_ERROR(pages);
    for (const auto& [producer_index, page] : *pages) {
      for (const OutcomeEntry& entry : page.entries) visit(producer_index, entry);
      query.entry_count_max = choose_next_page_size(query.entry_count_max, page.entries.size());
    }
    query.first_position = list_page_ends(*pages).at(1);
  }
  return {};
}

}  // namespace proofledger
