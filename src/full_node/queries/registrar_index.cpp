#include "queries/registrar_index.hpp"

#include "queries/history_queries.hpp"
#include "queries/openings_file.hpp"

namespace proofledger {
namespace {

constexpr Duration retry_interval = 250ms;

bool is_opening_by(const OutcomeRecord& record, AccountId registrar) {
  return record.opened_account != 0 && record.sender == registrar;
}

bool is_on_chain(const Openings& openings, const HeaderStore& header_store, uint64_t generation) {
  const Result<BlockHeader> header = header_store.read_header(openings.height);
  if (header) return hash_header(*header) == openings.header_hash;
  return header.error().code == "pruned" && openings.generation == generation;
}

/// Extends `openings` by one page of the registrar's statement, and by the rest of the block in which that ends.
Status read_next_openings(HistoryReader& history, const TimeSource& times, AccountId registrar, Height last_height,
                          Openings& openings) {
  OutcomesQuery query{{openings.height + 1, 0}, last_height, registrar, page_entry_count_max};
  do {
    const auto page = read_outcomes(history, times, query, nullptr, last_height);
    PROOFLEDGER_RETURN_IF_ERROR(page);
    for (const OutcomeEntry& entry : page->entries) {
      const AccountId account_id = entry.record.opened_account;
      if (is_opening_by(entry.record, registrar)) openings.ranges.push_back({account_id, account_id});
    }
    query.first_position = page->next_position;
    query.last_height = page->next_position.height;
  } while (query.first_position.index != 0);
  openings.height = query.first_position.height - 1;
  return {};
}

}  // namespace

std::shared_ptr<const OpenedAccounts> RegistrarIndex::track_scope(const RegistrarScope& scope) {
  const auto [entry, is_new] = trackers_.try_emplace(scope, Tracker{.scope = scope, .height = scope.first_height - 1});
  if (job_queue_ == nullptr) job_queue_ = &dependencies_.runtime.scheduler.create_job_queue("registrars", 1);
  if (is_new) catch_up(entry->second);
  return entry->second.accounts;
}

std::optional<QueryError> RegistrarIndex::find_uncertainty(const RegistrarScope& scope,
                                                           std::optional<AccountId> account_id) const {
  const Tracker& tracker = trackers_.at(scope);
  const Executor& executor = dependencies_.host.get_executor();
  if (tracker.is_reading || tracker.height < executor.get_finalized_height()) {
    return tracker.read_error.value_or(make_retryable_error(
        "not_ready", "the node is reading which accounts registrar {} has opened", scope.account_id));
  }
  // That count includes the placeholders of a restore, which no block opens.
  if (!account_id || *account_id < executor.get_finalized_account_count()) return std::nullopt;
  return make_retryable_error("not_ready", "account {} is not opened at this node's finalized height {}", *account_id,
                              executor.get_finalized_height());
}

void RegistrarIndex::add_final_block(const CommittedBlock& block) {
  for (auto& [scope, tracker] : trackers_) {
    Height& height = tracker.is_reading ? tracker.queued_height : tracker.height;
    if (block.header.height != height + 1 || block.header.height < scope.first_height) {
      catch_up(tracker);
      continue;
    }
    ++height;
    for (const OutcomeRecord& record : block.outcomes.records) {
      if (!is_opening_by(record, scope.account_id)) continue;
      tracker.is_reading ? tracker.queued_accounts.push_back(record.opened_account)
                         : tracker.accounts->append_range({record.opened_account, record.opened_account});
    }
  }
}

void RegistrarIndex::catch_up_scopes() {
  for (auto& [scope, tracker] : trackers_) catch_up(tracker);
}

void RegistrarIndex::flush_scopes(Callback on_done) {
  if (job_queue_ == nullptr) return on_done();
  for (const auto& [scope, tracker] : trackers_) {
    if (tracker.height < scope.first_height) continue;
    const auto write_file =
        [this, path = get_path(scope),
         openings = Openings{tracker.height, {}, get_generation(), tracker.accounts->list_ranges().value()}]() mutable {
          const Result<BlockHeader> header = dependencies_.header_store.read_header(openings.height);
          if (!header) return;
          openings.header_hash = hash_header(*header);
          write_value_file(dependencies_.runtime.file_system, path, {openings_format, dependencies_.chain.chain_id},
                           openings);
        };
    job_queue_->submit(write_file, [] {});
  }
  job_queue_->submit([] {}, std::move(on_done));
}

void RegistrarIndex::catch_up(Tracker& tracker) {
  const Height finalized_height = dependencies_.host.get_executor().get_finalized_height();
  if (tracker.is_reading || tracker.height >= finalized_height) return;
  tracker.is_reading = true;
  tracker.queued_accounts.clear();
  tracker.queued_height = finalized_height;
  // A node that replays its blocks is below the height of its file.
  const bool has_replayed =
      dependencies_.host.has_final_state() && finalized_height == dependencies_.header_store.get_last_header().height;
  has_replayed || dependencies_.host.has_caught_up() ? read_history(tracker, finalized_height) : retry_later(tracker);
}

void RegistrarIndex::retry_later(Tracker& tracker) {
  dependencies_.runtime.scheduler.schedule(retry_interval, [this, &tracker] {
    tracker.is_reading = false;
    catch_up(tracker);
  });
}

void RegistrarIndex::read_history(Tracker& tracker, Height last_height) {
  const auto read = [this, scope = tracker.scope, height = tracker.height,
                     reads_file = tracker.height < tracker.scope.first_height, last_height,
                     generation = get_generation(),
                     clocks = dependencies_.host.find_clock_range()](HistoryReader& history) -> Result<Openings> {
    if (reads_file) {
      Openings stored =
          read_openings_file(dependencies_.runtime.file_system, get_path(scope), dependencies_.chain.chain_id);
      if (stored.height > height && stored.height <= last_height &&
          is_on_chain(stored, dependencies_.header_store, generation)) {
        return stored;
      }
    }
    Openings openings{.height = height};
    PROOFLEDGER_RETURN_IF_ERROR(
        read_next_openings(history, {reader_.get_timestamps(), clocks}, scope.account_id, last_height, openings));
    return openings;
  };
  const auto add_openings = [this, &tracker, last_height](Result<Openings> openings) {
    if (!openings) {
      tracker.read_error = make_read_error(tracker.height + 1, openings.error());
      return retry_later(tracker);
    }
    tracker.read_error.reset();
    const Openings added = std::move(*openings);
    for (const AccountRange& range : added.ranges) tracker.accounts->append_range(range);
    tracker.height = added.height;
    if (tracker.height < last_height) return read_history(tracker, last_height);
    for (const AccountId account_id : tracker.queued_accounts) tracker.accounts->append_range({account_id, account_id});
    tracker.height = tracker.queued_height;
    tracker.is_reading = false;
    catch_up(tracker);
  };
  lookup_.wait_for_index([this, read, add_openings] { reader_.run_read_job(*job_queue_, read, add_openings); });
}

std::filesystem::path RegistrarIndex::get_path(const RegistrarScope& scope) const {
  return dependencies_.data_directory / fmt::format("openings-{}-{}", scope.account_id, scope.first_height);
}

uint64_t RegistrarIndex::get_generation() const {
  const auto& generations = dependencies_.host.get_executor().get_finalized_registry().generations;
  return generations.empty() ? 0 : generations.back().number;
}

}  // namespace proofledger
