#pragma once

// Answers the queries of api/history_messages.hpp, on a reader thread. Besides the errors of HistoryReader, they fail
// with "invalid_query" and "not_found".

#include "access/grant.hpp"
#include "api/history_messages.hpp"
#include "history/history_reader.hpp"
#include "history/timestamp_index.hpp"
#include "ledger/account.hpp"

namespace proofledger {

struct TimeSource {
  TimestampIndex& timestamps;
  /// The range of the holders' clocks when the query arrived.
  std::optional<TimeRange> clocks;
};

OutcomeEntry make_outcome_entry(const BlockHeader& header, const LedgerTimes& times, const OutcomeSource& block,
                                uint32_t index);

/// `granted_accounts` is null unless it selects the outcomes.
Result<OutcomesAnswer> read_outcomes(HistoryReader& reader, const TimeSource& time_source, const OutcomesQuery& query,
                                     const GrantPtr& granted_accounts, Height finalized_height);

/// `account` is the state at `finalized_height`. Earlier balances are derived from it, so the statement needs neither
/// the genesis nor any block before its range.
Result<StatementAnswer> read_statement(HistoryReader& reader, const TimeSource& time_source,
                                       const StatementQuery& query, Height finalized_height, const Account& account);

}  // namespace proofledger
