#include "wallet/confirmed_outcomes.hpp"

#include <condition_variable>
#include <map>
#include <ranges>
#include <set>

#include "wallet/missing_history.hpp"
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

/// Which ranges a scan omits.
enum class GapPolicy : uint8_t {
  none,
  /// Those that producers report as lost or pruned, and no two serve.
  unconfirmed,
  /// Those of find_unavailable_gap_end().
  unavailable,
};

/// The producers' answers to one query. A producer is in at most one map.
struct PageResults {
  /// Only those that advance the position.
  Pages pages;
  /// By producer index. Only those that overlap the query.
  std::map<uint32_t, MissingRange> missing_ranges;
  /// The producers that the client has no address for.
  size_t unknown_count = 0;

  bool has_answer(uint32_t producer_index) const {
    return pages.contains(producer_index) || missing_ranges.contains(producer_index);
  }

  /// Returns, in descending order, the last height up to which each producer offers a non-empty prefix of `query`.
  std::vector<Height> list_prefix_ends(const OutcomesQuery& query) const {
    std::vector<Height> heights(pages.size(), query.last_height.value());
    for (const MissingRange& range : std::views::values(missing_ranges)) {
      if (range.first_height > query.first_position.height) heights.push_back(range.first_height - 1);
    }
    std::ranges::sort(heights, std::greater());
    return heights;
  }
};

/// What the client's thread updates. It outlives the request.
struct Responses {
  std::mutex mutex;
  std::condition_variable has_changed;
  PageResults results;
  GapPolicy gap_policy = GapPolicy::none;
  /// The producers that are not asked again: their query is pending, has a page, or has failed for a lasting cause.
  std::set<uint32_t> asked_indexes;
  /// The producers for which a query has ended, also by a timeout.
  std::set<uint32_t> completed_indexes;
  size_t pending_count = 0;
  size_t forbidden_count = 0;
  std::string forbidden_message;
  std::string last_error = "no other producer answered";

  void add_response(uint32_t producer_index, const OutcomesQuery& query, Result<Answer> answer) {
    const std::scoped_lock lock(mutex);
    --pending_count;
    completed_indexes.insert(producer_index);
    if (!answer) {
      add_error(producer_index, query, answer.error());
    } else if (std::get<OutcomesAnswer>(*answer).next_position > query.first_position) {
      results.pages[producer_index] = std::get<OutcomesAnswer>(std::move(*answer));
      results.missing_ranges.erase(producer_index);
      has_changed.notify_one();
    } else {
      asked_indexes.erase(producer_index);
    }
  }

  void add_error(uint32_t producer_index, const OutcomesQuery& query, const Error& error) {
    if (error.code == "producer_unknown") {
      ++results.unknown_count;
      return;
    }
    last_error = error.message;
    std::optional<MissingRange> range = parse_first_missing_range(error);
    if (!range && gap_policy == GapPolicy::unavailable) range = parse_unreadable_block(error);
    if (range && range->first_height <= query.last_height && range->last_height >= query.first_position.height)
      results.missing_ranges.insert_or_assign(producer_index, *range);
    if (error.code == "forbidden") {
      ++forbidden_count;
      forbidden_message = error.message;
    } else if (error.code != "pruned") {
      asked_indexes.erase(producer_index);
    }
  }
};

Error make_unconfirmed_error(const OutcomesQuery& query, const std::string& cause) {
  return {"answer_unconfirmed",
          fmt::format("fewer than two producers list the outcomes of wallet {} at height {} ({}), and one could omit "
                      "a payment; repeat the command when two producers or archives with that block are reachable",
                      query.account_id.value(), query.first_position.height, cause)};
}

/// Returns the heights to omit from the start of `query`, which one of results.missing_ranges must contain. If two do,
/// two contain the whole result, so one producer cannot extend it.
MissingRange choose_gap(const PageResults& results, const OutcomesQuery& query) {
  std::vector<MissingRange> ranges;
  std::ranges::copy_if(std::views::values(results.missing_ranges), std::back_inserter(ranges),
                       [&](const MissingRange& range) { return range.first_height <= query.first_position.height; });
  std::ranges::sort(ranges, {}, &MissingRange::last_height);
  // The gap ends at the first height that a second producer offers.
  if (ranges.size() > 2 && results.list_prefix_ends(query).empty()) ranges.erase(ranges.begin());
  MissingRange gap = ranges.at(0);
  gap.last_height = std::min(gap.last_height, query.last_height.value());
  const auto pruned_ranges =
      std::ranges::stable_partition(ranges, [](const MissingRange& range) { return range.error.code != "pruned"; });
  if (ranges.size() - pruned_ranges.size() >= 2) {
    gap.error = ranges.front().error;
  } else {
    gap.error = ranges.size() >= 2 ? pruned_ranges.front().error : make_unconfirmed_error(query, gap.error.message);
  }
  return gap;
}

/// Returns the last height of the shortest of results.missing_ranges, which must all contain the start of `query`.
/// Fails if a page ends within that range, or if a producer has not answered and fewer than two have lost the range.
Result<Height> find_unavailable_gap_end(const PageResults& results, const OutcomesQuery& query,
                                        uint32_t producer_count) {
  const auto ranges = std::views::values(results.missing_ranges);
  const MissingRange gap = std::ranges::min(ranges, {}, &MissingRange::last_height);
  const Height last_height = std::min(gap.last_height, query.last_height.value());
  const bool has_partial_page = std::ranges::any_of(std::views::values(results.pages), [&](const OutcomesAnswer& page) {
    return page.next_position.height <= last_height;
  });
  if (has_partial_page) return tl::unexpected(make_unconfirmed_error(query, gap.error.message));
  const auto loss_count = std::ranges::count_if(ranges, [](const MissingRange& range) {
    return range.error.code == "unavailable" && parse_missing_range(range.error);
  });
  const size_t answer_count = results.pages.size() + results.missing_ranges.size();
  if (loss_count >= 2 || answer_count == producer_count) return last_height;
  return tl::unexpected(make_unconfirmed_error(
      query, fmt::format("{}; only {} of {} producers and archives answered, so the block does not count as lost",
                         gap.error.message, answer_count, producer_count)));
}

/// Returns the ends of `pages` in descending order. Two producers have covered the range up to the second.
std::vector<OutcomePosition> list_page_ends(const Pages& pages) {
  std::vector<OutcomePosition> ends;
  for (const OutcomesAnswer& page : std::views::values(pages)) ends.push_back(page.next_position);
  std::ranges::sort(ends, std::greater());
  return ends;
}

/// Returns at least two pages or, with a `gap_policy`, a missing range. Asks the producers of `previous_pages` first.
/// A gap does not wait again for `silent_indexes`.
Result<PageResults> fetch_pages(Client& client, const OutcomesQuery& query, const Pages& previous_pages,
                                Duration timeout, GapPolicy gap_policy, const std::set<uint32_t>& silent_indexes) {
  const uint32_t producer_count = client.get_epochs().get_chain()->get_member_count(NodeRole::producer);
  const Clock::time_point start_time = Clock::now();
  const auto responses = std::make_shared<Responses>();
  std::unique_lock lock(responses->mutex);
  responses->gap_policy = gap_policy;
  const PageResults& results = responses->results;
  while (true) {
    const auto age = Clock::now() - start_time;
    const std::vector<OutcomePosition> ends = list_page_ends(results.pages);
    if (ends.size() >= 2 && (std::ranges::adjacent_find(ends) != ends.end() || age >= agreement_timeout ||
                             results.pages.size() == producer_count)) {
      return results;
    }
    const bool is_complete = responses->completed_indexes.size() == producer_count;
    if (ends.empty() && results.missing_ranges.empty() && responses->forbidden_count >= (is_complete ? 1 : 2))
      return make_error("forbidden", "{}", responses->forbidden_message);
    const bool awaits_only_silent = std::ranges::all_of(std::views::iota(0U, producer_count), [&](uint32_t index) {
      return responses->completed_indexes.contains(index) || silent_indexes.contains(index);
    });
    // A silent producer may take a quarter of `timeout`, so that the rest remains for the heights above the gap.
    if (gap_policy != GapPolicy::none && ends.size() < 2 && results.missing_ranges.size() >= (is_complete ? 1 : 2) &&
        (awaits_only_silent || age >= timeout / 4 ||
         (age >= agreement_timeout && results.list_prefix_ends(query).size() >= 2))) {
      return results;
    }
    // A pending query has its own timeout, which allows for a quota.
    const bool may_ask = age < timeout && responses->asked_indexes.size() < producer_count;
    if (ends.size() < 2 && responses->pending_count == 0 && !may_ask)
      return tl::unexpected(make_unconfirmed_error(query, responses->last_error));
    const bool asks_all =
        previous_pages.empty() || age >= agreement_timeout || (age > retry_delay && responses->pending_count == 0);
    for (uint32_t index = 0; may_ask && index < producer_count; ++index) {
      if (!(asks_all || previous_pages.contains(index)) || !responses->asked_indexes.insert(index).second) continue;
      ++responses->pending_count;
      client.start_query(query, index, [responses, index, query](Result<Answer> answer) {
        responses->add_response(index, query, std::move(answer));
      });
    }
    responses->has_changed.wait_for(lock, retry_delay);
  }
}

Status scan_outcomes(Client& client, AccountId account_id, Height first_height, Height last_height, Duration timeout,
                     const OutcomeVisitor& visit, std::optional<Clock::time_point> deadline, GapPolicy gap_policy,
                     const GapVisitor& visit_gap) {
  OutcomesQuery query{.first_position = {std::max<Height>(first_height, 1), 0},
                      .last_height = last_height,
                      .account_id = account_id,
                      .entry_count_max = initial_page_size};
  const uint32_t producer_count = client.get_epochs().get_chain()->get_member_count(NodeRole::producer);
  Pages previous_pages;
  std::set<uint32_t> silent_indexes;
  for (bool is_first_query = true; query.first_position.height <= last_height; is_first_query = false) {
    if (!is_first_query && deadline && Clock::now() >= *deadline) {
      return make_error("timeout", "the timeout ended at height {} of {}", query.first_position.height, last_height);
    }
    if (query.first_position.height > query.last_height) query.last_height = last_height;
    Result<PageResults> results = fetch_pages(client, query, previous_pages, timeout, gap_policy, silent_indexes);
    PROOFLEDGER_RETURN_IF_ERROR(results);
    std::erase_if(silent_indexes, [&](uint32_t index) { return results->has_answer(index); });
    for (const auto& [producer_index, page] : results->pages) {
      for (const OutcomeEntry& entry : page.entries) visit(producer_index, entry);
      query.entry_count_max = choose_next_page_size(query.entry_count_max, page.entries.size());
    }
    const auto skip_gap = [&](Height last_gap_height) {
      for (uint32_t index = 0; index < producer_count; ++index) {
        if (!results->has_answer(index)) silent_indexes.insert(index);
      }
      query.first_position = {last_gap_height + 1, 0};
    };
    const std::vector<Height> prefix_ends = results->list_prefix_ends(query);
    if (results->pages.size() >= 2) {
      query.first_position = std::min(list_page_ends(results->pages).at(1), {query.last_height.value() + 1, 0});
    } else if (prefix_ends.size() >= 2 ||
               (!prefix_ends.empty() && results->pages.empty() &&
                (results->missing_ranges.size() <= 2 || gap_policy == GapPolicy::unavailable))) {
      // With GapPolicy::unconfirmed, one producer's prefix does not count against two reports of a gap, or it could
      // make each query cover one block.
      query.last_height = prefix_ends[std::min<size_t>(1, prefix_ends.size() - 1)];
    } else if (gap_policy == GapPolicy::unavailable) {
      PROOFLEDGER_RETURN_IF_ERROR(find_unavailable_gap_end(*results, query, producer_count).map(skip_gap));
    } else {
      const MissingRange gap = choose_gap(*results, query);
      const bool is_retryable = gap.error.code != "unavailable" &&
                                results->missing_ranges.size() + results->unknown_count + 2 <= producer_count;
      visit_gap({query.first_position.height, gap.last_height, gap.error, is_retryable});
      skip_gap(gap.last_height);
    }
    previous_pages = results->pages.size() >= 2 ? std::move(results->pages) : Pages();
  }
  return {};
}

}  // namespace

Status scan_confirmed_outcomes(Client& client, AccountId account_id, Height first_height, Height last_height,
                               Duration timeout, const OutcomeVisitor& visit, std::optional<Clock::time_point> deadline,
                               const GapVisitor& visit_gap) {
  return scan_outcomes(client, account_id, first_height, last_height, timeout, visit, deadline,
                       visit_gap ? GapPolicy::unconfirmed : GapPolicy::none, visit_gap);
}

Status scan_available_outcomes(Client& client, AccountId account_id, Height first_height, Height last_height,
                               Duration timeout, const OutcomeVisitor& visit) {
  return scan_outcomes(client, account_id, first_height, last_height, timeout, visit, {}, GapPolicy::unavailable, {});
}

}  // namespace proofledger
