#include <fmt/chrono.h>

#include <sstream>

#include "api/utc_time.hpp"
#include "cli/commands.hpp"
#include "cli/wallet_session.hpp"
#include "csv/csv_reader.hpp"
#include "csv/spreadsheet_row.hpp"
#include "files/output_file.hpp"
#include "ledger/effects.hpp"
#include "payout/payout_log.hpp"
#include "payout/spreadsheet_amount.hpp"
#include "wallet/reference.hpp"
#include "wallet/statement_check.hpp"

namespace proofledger {
namespace {

/// Standard output gets a statement only after all of it is checked, so it is held in memory.
constexpr uint64_t printed_entry_count_max = 100'000;
constexpr uint32_t first_page_entry_count = 500;
/// Below ClientSettings::attempt_timeout, after which a second copy of the page would share the link.
constexpr std::chrono::nanoseconds page_duration_target = 1s;
constexpr uint64_t day_ms = 86'400'000;

constexpr std::array<std::string_view, 11> column_names{
    "time", "height", "kind", "outcome", "counterparty", "amount", "debit", "credit", "balance", "reference", "nonce"};
using StatementRow = std::array<std::string, column_names.size()>;
using RowHandler = std::function<Status(const StatementRow&)>;

struct StatementOptions {
  WalletOptions wallet;
  std::string from;
  std::string to;
  std::filesystem::path csv_file;
};

/// A date as the end of the range includes that day.
Result<std::optional<RangeBound>> parse_bound(std::string_view option_name, const std::string& text) {
  if (text.empty()) return std::nullopt;
  if (const Result<uint64_t> height = parse_csv_integer(option_name, text, UINT64_MAX))
    return RangeBound{RangeBound::Unit::height, *height};
  const std::optional<uint64_t> time_ms = parse_utc_time(text);
  if (!time_ms) {
    return make_error(usage_error_code,
                      "{} must be a height, a date such as 2027-01-31 or a time such as 2027-01-31T12:00:00Z, got {}",
                      option_name, quote_field(text));
  }
  const bool includes_day = option_name == "--to" && text.find('T') == std::string::npos;
  return RangeBound{RangeBound::Unit::time_ms, *time_ms + (includes_day ? day_ms : 0)};
}

std::string format_time(uint64_t time_ms) {
  constexpr uint64_t year_9999_end = 253'402'300'799;
  // gmtime() would apply the leap seconds of the zone in TZ.
  const std::chrono::sys_seconds time(std::chrono::seconds(std::min(time_ms / 1000, year_9999_end)));
  const auto day = std::chrono::floor<std::chrono::days>(time);
  const std::chrono::year_month_day date(day);
  return fmt::format("{}-{:02}-{:02}T{:%H:%M:%S}Z", static_cast<int>(date.year()), static_cast<unsigned>(date.month()),
                     static_cast<unsigned>(date.day()), time - day);
}

/// Returns the other wallets of the postings of `account_id`, separated by spaces.
std::string format_counterparties(const OutcomeEntry& entry, AccountId account_id) {
  std::set<AccountId> account_ids;
  visit_postings(entry.record.sender, entry.operation, [&](const Posting& posting) {
    if (posting.debited_account == account_id && posting.credited_account)
      account_ids.insert(*posting.credited_account);
    if (posting.credited_account == account_id && posting.debited_account) account_ids.insert(*posting.debited_account);
  });
  // An issuer or a compliance authority and the wallet that it acts on are each other's counterparty.
  if (account_ids.empty() && account_id != entry.record.sender) return std::to_string(entry.record.sender);
  if (account_ids.empty() && find_reference(entry.operation)) {
    visit_named_accounts({.sender = account_id, .operation = entry.operation}, [&](AccountId named_id) {
      if (named_id != account_id) account_ids.insert(named_id);
    });
  }
  return fmt::to_string(fmt::join(account_ids, " "));
}

StatementRow format_entry(const StatementEntry& statement_entry, const WalletSession& session) {
  const OutcomeEntry& entry = statement_entry.entry;
  const OutcomeRecord& record = entry.record;
  const AccountId account_id = session.wallet.get_id();
  StatementRow row;
  auto& [time, height, kind, outcome, counterparty, amount, debit, credit, balance, reference, nonce] = row;
  time = format_time(entry.ledger_time_ms);
  height = std::to_string(entry.position.height);
  kind = operation_kind_names.at(entry.operation.index());
  outcome = get_outcome_name(record.outcome);
  balance = session.format_amount(statement_entry.balance);
  nonce = std::to_string(record.first_nonce);
  if (const int64_t change = statement_entry.change; change != 0) {
    (change < 0 ? debit : credit) = session.format_amount(std::abs(change));
  }
  if (is_log_entry(record.first_nonce, entry.operation)) {
    kind = "payout_log_entry";
    outcome = "recorded";
    return row;
  }
  counterparty = format_counterparties(entry, account_id);
  if (const auto value = find_reference(entry.operation)) reference = format_reference(*value);
  if (const auto* freezing = find_kind<SetFrozen>(entry.operation)) kind = freezing->is_frozen ? "freeze" : "unfreeze";
  const auto net_amount = static_cast<int64_t>(sum_postings(record.sender, entry.operation, account_id));
  if (const auto* transfer = find_kind<Transfer>(entry.operation)) {
    amount = session.format_amount(transfer->amount);
  } else if (net_amount != 0) {
    amount = session.format_amount(net_amount < 0 ? 0 - static_cast<Amount>(net_amount) : net_amount);
  }
  return row;
}

/// Returns the size of a page that takes page_duration_target, if one of `entry_count` entries took `duration`.
uint32_t choose_page_size(uint32_t entry_count, std::chrono::nanoseconds duration) {
  const int64_t scaled_count = entry_count * page_duration_target / std::max(duration, page_duration_target / 4);
  return static_cast<uint32_t>(std::clamp<int64_t>(scaled_count, first_page_entry_count / 2, page_entry_count_max));
}

/// Passes each checked entry to `on_row`, and returns the summary.
Result<boost::json::object> read_statement(const WalletSession& session, StatementQuery query,
                                           const RowHandler& on_row) {
  StatementCheck check(query.account_id);
  Result<StatementAnswer> page;
  std::optional<CoveringRange> covering_range;
  uint64_t estimated_time_count = 0;
  do {
    const auto start_time = std::chrono::steady_clock::now();
    page = session.client->fetch_statement(query);
    PROOFLEDGER_RETURN_IF_ERROR(page);
    query.entry_count_max = choose_page_size(query.entry_count_max, std::chrono::steady_clock::now() - start_time);
    PROOFLEDGER_RETURN_IF_ERROR(check.add_page(*page));
    for (const StatementEntry& entry : page->entries) PROOFLEDGER_RETURN_IF_ERROR(on_row(format_entry(entry, session)));
    if (page->covering_range) covering_range = page->covering_range;
    estimated_time_count += std::ranges::count_if(
        page->entries, [](const StatementEntry& entry) { return entry.entry.time_range.has_value(); });
    query.cursor = page->next_cursor;
  } while (query.cursor);

  const bool ends_at_proof = page->last_height == session.state.height;
  if (ends_at_proof && page->closing_balance != session.state.account.balance) {
    return make_error("statement_inconsistent", "the closing balance is {}, but a proof shows {}",
                      session.format_amount(page->closing_balance),
                      session.format_amount(session.state.account.balance));
  }
  // Without --to, the range ends at the proof, which may precede --from.
  const bool begins_later = ends_at_proof && page->first_height > page->last_height;
  boost::json::object summary{{"wallet", query.account_id},
                              {"currency", get_currency_code(session.state.currency)},
                              {"first_height", page->first_height},
                              {"last_height", page->last_height},
                              {"is_range_final", page->is_closed && !begins_later},
                              {"opening_balance", session.format_amount(page->opening_balance)},
                              {"closing_balance", session.format_amount(page->closing_balance)},
                              {"is_closing_balance_proven", ends_at_proof},
                              {"entry_count", check.get_entry_count()}};
  if (estimated_time_count != 0) summary["estimated_time_count"] = estimated_time_count;
  if (covering_range) {
    summary["covering_first_height"] = covering_range->first_height;
    summary["covering_last_height"] = covering_range->last_height;
    summary["warning"] = fmt::format(
        "the chain does not determine whether some entries are in this period; --from {} --to {} includes all of them",
        covering_range->first_height, covering_range->last_height);
  }
  return summary;
}

Result<CommandOutput> write_csv_statement(const WalletSession& session, const StatementQuery& query,
                                          const std::filesystem::path& path) {
  CommandOutput output;
  PROOFLEDGER_RETURN_IF_ERROR(write_output_file(path, [&](std::ostream& file) {
    const auto write_row = [&](const auto& fields) -> Status {
      std::string text;
      std::apply([&](const auto&... field) { append_spreadsheet_row(text, {field...}); }, fields);
      if (file << text) return {};
      return make_error("file_unwritable", "cannot write {}", path.string());
    };
    file << utf8_byte_order_mark;
    return write_row(column_names)
        .and_then([&] { return read_statement(session, query, write_row); })
        .map([&](const boost::json::object& summary) { output.json = summary; });
  }));
  return output;
}

std::string format_table(std::span<const StatementRow> rows) {
  std::array<size_t, column_names.size()> widths{};
  for (const StatementRow& row : rows) {
    std::ranges::transform(row, widths, widths.begin(),
                           [](const std::string& field, size_t width) { return std::max(field.size(), width); });
  }
  std::string text;
  for (const StatementRow& row : rows) {
    for (size_t index = 0; index < row.size(); ++index)
      text += fmt::format("{}{:>{}}", index == 0 ? "" : "  ", row[index], widths[index]);
    text += '\n';
  }
  return text;
}

/// `account_ids` is the result of format_counterparties().
void add_counterparties(const std::string& account_ids, boost::json::object& entry) {
  boost::json::array counterparties;
  std::istringstream stream(account_ids);
  for (AccountId account_id = 0; stream >> account_id;) counterparties.emplace_back(account_id);
  if (counterparties.size() == 1) entry["counterparty"] = counterparties.front();
  entry["counterparties"] = std::move(counterparties);
}

Result<CommandOutput> print_statement(const WalletSession& session, const StatementQuery& query, bool prints_json) {
  std::vector<StatementRow> rows(1);
  std::ranges::copy(column_names, rows.front().begin());
  Result<boost::json::object> summary = read_statement(session, query, [&](const StatementRow& row) -> Status {
    if (rows.size() > printed_entry_count_max) {
      return make_error("statement_too_large", "the range has over {} entries; narrow it, or give --csv",
                        printed_entry_count_max);
    }
    rows.push_back(row);
    return {};
  });
  PROOFLEDGER_RETURN_IF_ERROR(summary);
  if (!prints_json) return CommandOutput{.text = format_table(rows) + '\n' + format_members(*summary)};
  boost::json::array& entries = (*summary)["entries"].emplace_array();
  for (const StatementRow& row : std::span(rows).subspan(1)) {
    boost::json::object& entry = entries.emplace_back(boost::json::object_kind).get_object();
    for (size_t index = 0; index < row.size(); ++index) {
      if (row[index].empty()) continue;
      if (column_names[index] == "counterparty") {
        add_counterparties(row[index], entry);
      } else if (column_names[index] == "height") {
        entry["height"] = std::stoull(row[index]);
      } else {
        entry[column_names[index]] = row[index];
      }
    }
  }
  return CommandOutput{.json = std::move(*summary)};
}

Result<CommandOutput> run_statement(const StatementOptions& options, bool prints_json) {
  const auto from = parse_bound("--from", options.from);
  PROOFLEDGER_RETURN_IF_ERROR(from);
  const auto to = parse_bound("--to", options.to);
  PROOFLEDGER_RETURN_IF_ERROR(to);
  if (!options.csv_file.empty()) PROOFLEDGER_RETURN_IF_ERROR(check_output_file(options.csv_file));
  const Result<WalletSession> session = open_wallet(options.wallet);
  PROOFLEDGER_RETURN_IF_ERROR(session);
  const StatementQuery query{.account_id = options.wallet.account_id,
                             .from = *from,
                             .to = to->value_or(RangeBound{RangeBound::Unit::height, session->state.height}),
                             .entry_count_max = first_page_entry_count};
  return options.csv_file.empty() ? print_statement(*session, query, prints_json)
                                  : write_csv_statement(*session, query, options.csv_file);
}

}  // namespace

void add_statement_command(CommandLine& command_line, CLI::App& wallet_group) {
  const auto options = std::make_shared<StatementOptions>();
  CLI::App& command = command_line.add_command(
      wallet_group, "statement", "List the final transactions of a wallet, and check that they add up",
      [options, &command_line] { return run_statement(*options, command_line.prints_json()); });
  add_wallet_options(command, options->wallet);
  command.add_option("--from", options->from, "First height, UTC date or UTC time (default: the first block)")
      ->type_name("BOUND");
  command.add_option("--to", options->to, "Last height, last UTC date, or UTC end time (default: the final height)")
      ->type_name("BOUND");
  command.add_option("--csv", options->csv_file, "Write the entries to this file, and print only the balances")
      ->type_name("FILE");
}

}  // namespace proofledger
