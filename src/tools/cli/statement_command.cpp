#include "api/utc_time.hpp"
#include "cli/bank_statement_file.hpp"
#include "cli/commands.hpp"
#include "cli/integer_option.hpp"
#include "cli/result_file.hpp"
#include "cli/stale_option.hpp"
#include "cli/statement_rows.hpp"
#include "cli/time_text.hpp"
#include "cli/wallet_session.hpp"
#include "client/signing.hpp"
#include "csv/csv_reader.hpp"
#include "csv/spreadsheet_row.hpp"
#include "files/output_file.hpp"
#include "files/text_file.hpp"
#include "payout/spreadsheet_amount.hpp"
#include "wallet/completeness_check.hpp"
#include "wallet/statement_balances.hpp"
#include "wallet/statement_check.hpp"

namespace proofledger {
namespace {

/// Standard output gets a statement only after all of it is checked, so it is held in memory.
constexpr uint64_t printed_entry_count_max = 100'000;
constexpr uint32_t first_page_entry_count = 500;
/// For both copies of a page. Below ClientSettings::attempt_timeout, after which a third would share the link.
constexpr std::chrono::nanoseconds page_duration_target = 1s;
constexpr uint64_t day_ms = 86'400'000;

using EntryHandler = std::function<Status(const StatementEntry&)>;
using PageHandler = std::function<Status(const StatementAnswer&)>;

struct StatementOptions {
  WalletOptions wallet;
  std::string from;
  /// The value of one of the three options for the end, and its name.
  std::string end;
  std::string end_option;
  std::filesystem::path csv_file;
  std::filesystem::path camt_file;
  uint32_t camt_version = 8;
  std::vector<std::filesystem::path> payout_results_files;
  std::filesystem::path opening_proof_file;
  std::filesystem::path closing_proof_file;
};

/// What the entries are read for and checked against.
struct StatementSource {
  const WalletSession& session;
  StatementQuery query;
  StatementFormatter formatter;
  std::optional<Amount> proven_opening_balance;
  /// Set if the statement lies between two proofs with an entry count, or is the whole history from one endpoint.
  std::optional<CompletenessCheck> completeness;
  /// Set if the opening and the closing proof have the same height.
  bool opens_at_latest_proof = false;
};

/// A query's end is an inclusive height or an exclusive time. --to includes a height or a date, and excludes a time.
Result<std::optional<RangeBound>> parse_bound(std::string_view option_name, const std::string& text) {
  if (text.empty()) return std::nullopt;
  if (const Result<uint64_t> height = parse_csv_integer(option_name, text, UINT64_MAX))
    return RangeBound{RangeBound::Unit::height, option_name == "--before" ? std::max<Height>(*height, 1) - 1 : *height};
  std::optional<uint64_t> time_ms = parse_utc_time(text);
  const bool is_date = text.find('T') == std::string::npos;
  if (!time_ms || (option_name == "--through" && !is_date)) {
    return make_error(usage_error_code, "{} must be a height{} a date such as 2027-01-31{}, got {}", option_name,
                      option_name == "--through" ? " or" : ",",
                      option_name == "--through" ? "" : " or a time such as 2027-01-31T12:00:00Z", quote_field(text));
  }
  if (is_date && (option_name == "--to" || option_name == "--through")) *time_ms += day_ms;
  return RangeBound{RangeBound::Unit::time_ms, *time_ms};
}

/// Returns the size of a page that takes page_duration_target, if one of `entry_count` entries took `duration`.
uint32_t choose_page_size(uint32_t entry_count, std::chrono::nanoseconds duration) {
  const int64_t scaled_count = entry_count * page_duration_target / std::max(duration, page_duration_target / 4);
  return static_cast<uint32_t>(std::clamp<int64_t>(scaled_count, first_page_entry_count / 2, page_entry_count_max));
}

/// A saved proof can still be the latest. Producers refuse the empty range after it, and both its balances are proven.
Result<StatementAnswer> fetch_page(const StatementSource& source, const StatementQuery& query) {
  const FinalAccount& state = source.session.state;
  if (!source.opens_at_latest_proof) return source.session.client->fetch_statement(query);
  return StatementAnswer{.currency = state.currency.code,
                         .first_height = state.height + 1,
                         .last_height = state.height,
                         .opening_balance = state.account.balance,
                         .closing_balance = state.account.balance};
}

Status prove_completeness(Client& client, CompletenessCheck& check) {
  while (const std::optional<OutcomesQuery> query = check.get_next_query()) {
    PROOFLEDGER_RETURN_IF_ERROR(client.fetch_outcomes(*query).and_then(
        [&](const OutcomesAnswer& answer) { return check.add_receipts(answer); }));
  }
  return check.check_completeness();
}

/// Passes each checked entry to `on_entry`, after any call of `on_first_page`, and returns the summary.
Result<boost::json::object> read_statement(const StatementSource& source, const EntryHandler& on_entry,
                                           const PageHandler& on_first_page = {}) {
  const WalletSession& session = source.session;
  StatementQuery query = source.query;
  StatementCheck check(query.account_id);
  std::optional<CompletenessCheck> completeness = source.completeness;
  Result<StatementAnswer> page;
  std::optional<CoveringRange> covering_range;
  uint64_t estimated_time_count = 0;
  do {
    const auto start_time = std::chrono::steady_clock::now();
    page = fetch_page(source, query);
    PROOFLEDGER_RETURN_IF_ERROR(page);
    query.entry_count_max = choose_page_size(query.entry_count_max, std::chrono::steady_clock::now() - start_time);
    PROOFLEDGER_RETURN_IF_ERROR(check.add_page(*page));
    if (on_first_page && !query.cursor) PROOFLEDGER_RETURN_IF_ERROR(on_first_page(*page));
    for (const StatementEntry& entry : page->entries) {
      if (completeness) completeness->add_entry(entry.entry);
      PROOFLEDGER_RETURN_IF_ERROR(on_entry(entry));
    }
    if (page->covering_range) covering_range = page->covering_range;
    estimated_time_count += std::ranges::count_if(
        page->entries, [](const StatementEntry& entry) { return entry.entry.time_range.has_value(); });
    query.cursor = page->next_cursor;
  } while (query.cursor);

  if (completeness) PROOFLEDGER_RETURN_IF_ERROR(prove_completeness(*session.client, *completeness));
  PROOFLEDGER_RETURN_IF_ERROR(session.client->check_chain());
  const bool ends_at_proof = page->last_height == session.state.height;
  ProvenBalances proven{source.proven_opening_balance};
  if (ends_at_proof) proven.closing_balance = session.state.account.balance;
  PROOFLEDGER_RETURN_IF_ERROR(check_statement_balances(*page, proven));
  const bool is_confirmed = session.client->get_producer_count() > 1;
  const bool is_complete = completeness && completeness->has_entry_count();
  // Without an end, the range ends at the proof, which may precede --from.
  const bool begins_later = ends_at_proof && page->first_height > page->last_height;
  boost::json::object summary{{"wallet", query.account_id},
                              {"currency", get_currency_code(session.state.currency)},
                              {"first_height", page->first_height},
                              {"last_height", page->last_height},
                              {"is_range_final", page->is_closed && !begins_later},
                              {"opening_balance", session.format_amount(page->opening_balance)},
                              {"closing_balance", session.format_amount(page->closing_balance)},
                              {"is_opening_balance_proven", proven.opening_balance.has_value()},
                              {"is_closing_balance_proven", ends_at_proof},
                              {"is_completeness_proven", is_complete},
                              {"is_confirmed_by_second_producer", is_confirmed && !source.opens_at_latest_proof},
                              {"entry_count", check.get_entry_count()}};
  if (!is_confirmed && !(proven.opening_balance && ends_at_proof)) summary["has_unconfirmed_balance"] = true;
  if (!is_confirmed && !is_complete && !source.opens_at_latest_proof)
    print_progress("with one endpoint and no entry count, nothing shows that this statement omits no entry");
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

Result<CommandOutput> write_csv_statement(const StatementSource& source, const std::filesystem::path& path) {
  CommandOutput output;
  const Status status = write_output_file(path, [&](std::ostream& file) {
    const auto write_row = [&](const auto& fields) -> Status {
      std::string text;
      std::apply([&](const auto&... field) { append_spreadsheet_row(text, {field...}); }, fields);
      if (file << text) return {};
      return make_error("file_unwritable", "cannot write {}", path.string());
    };
    file << utf8_byte_order_mark;
    const auto write_entry = [&](const StatementEntry& entry) -> Status {
      for (const StatementRow& row : source.formatter.format_rows(entry)) PROOFLEDGER_RETURN_IF_ERROR(write_row(row));
      return {};
    };
    return write_row(statement_column_names)
        .and_then([&] { return read_statement(source, write_entry); })
        .map([&](const boost::json::object& summary) { output.json = summary; });
  });
  return status.map([&] { return std::move(output); });
}

Result<uint64_t> fetch_block_time(const WalletSession& session, Height height) {
  if (height == session.state.height) return session.state.proof->finality.headers.front().timestamp_ms;
  return session.client->fetch_header(std::max<Height>(height, 1)).map([](const BlockHeader& header) {
    return header.timestamp_ms;
  });
}

/// The period is that of the query's times, where the chain has reached them, and otherwise that of the blocks.
Result<BankStatementHeader> make_camt_header(const StatementSource& source, const StatementAnswer& page,
                                             uint32_t version) {
  const auto find_time = [](const std::optional<RangeBound>& bound) {
    return bound && bound->unit == RangeBound::Unit::time_ms ? std::optional(bound->value) : std::nullopt;
  };
  const std::optional<uint64_t> start_ms = find_time(source.query.from);
  const std::optional<uint64_t> end_ms = page.is_closed ? find_time(source.query.to) : std::nullopt;
  const Result<uint64_t> last_time_ms =
      end_ms ? std::max<uint64_t>(*end_ms, 1) - 1 : fetch_block_time(source.session, page.last_height);
  PROOFLEDGER_RETURN_IF_ERROR(last_time_ms);
  const Result<uint64_t> first_time_ms =
      start_ms ? *start_ms : fetch_block_time(source.session, std::min(page.first_height, page.last_height));
  PROOFLEDGER_RETURN_IF_ERROR(first_time_ms);
  // Several periods can lie between two blocks.
  const auto [first_bound, last_bound] = page.first_height > page.last_height
                                             ? std::pair(*first_time_ms / 1000, *last_time_ms / 1000)
                                             : std::pair(page.first_height, page.last_height);
  return BankStatementHeader{.version = version,
                             .message_id = generate_message_id(),
                             .statement_id = fmt::format("{}-{}-{}", source.query.account_id, first_bound, last_bound),
                             .creation_time = format_utc_time(get_unix_time_ms()),
                             .account_id = source.query.account_id,
                             .currency = source.session.state.currency,
                             .first_time = format_utc_time(std::min(*first_time_ms, *last_time_ms)),
                             .last_time = format_utc_time(*last_time_ms),
                             .opening_balance = page.opening_balance,
                             .closing_balance = page.closing_balance};
}

Result<CommandOutput> write_camt_statement(const StatementSource& source, const StatementOptions& options) {
  const Result<PayoutTexts> texts =
      PayoutTexts::load_files(options.payout_results_files, source.session.client->get_chain().chain_id);
  PROOFLEDGER_RETURN_IF_ERROR(texts);
  CommandOutput output;
  const Status status = write_output_file(options.camt_file, [&](std::ostream& file) {
    std::optional<BankStatementWriter> writer;
    const auto write_header = [&](const StatementAnswer& page) {
      return make_camt_header(source, page, options.camt_version).and_then([&](const BankStatementHeader& header) {
        return writer.emplace(file, header).write_header();
      });
    };
    const auto write_entry = [&](const StatementEntry& entry) {
      return write_booked_entries(*writer, source.formatter, *texts, source.session.state.currency, entry);
    };
    return read_statement(source, write_entry, write_header).map([&](const boost::json::object& summary) {
      writer->finish_statement();
      output.json = summary;
    });
  });
  return status.map([&] { return std::move(output); });
}

Result<CommandOutput> print_statement(const StatementSource& source, bool prints_json) {
  std::vector<StatementRow> rows(1);
  std::ranges::copy(statement_column_names, rows.front().begin());
  boost::json::array entries;
  uint64_t entry_count = 0;
  Result<boost::json::object> summary = read_statement(source, [&](const StatementEntry& entry) -> Status {
    if (++entry_count > printed_entry_count_max) {
      return make_error("statement_too_large", "the range has over {} entries; narrow it, or give --csv",
                        printed_entry_count_max);
    }
    if (prints_json) {
      entries.push_back(source.formatter.format_json(entry));
    } else {
      std::ranges::move(source.formatter.format_rows(entry), std::back_inserter(rows));
    }
    return {};
  });
  PROOFLEDGER_RETURN_IF_ERROR(summary);
  if (!prints_json) return CommandOutput{.text = format_table(rows) + '\n' + format_members(*summary)};
  (*summary)["entries"] = std::move(entries);
  return CommandOutput{.json = std::move(*summary)};
}

/// Starts the statement after the proof in `path`, once the chain confirms its block.
Status apply_opening_proof(const std::filesystem::path& path, StatementSource& source) {
  const Result<AccountProofAnswer> answer = read_text_file(path).and_then([&](const std::string& text) {
    return load_balance_proof(*source.session.client, source.query.account_id, text);
  });
  if (!answer) return make_error(answer.error().code, "--after-proof {}: {}", path.string(), answer.error().message);
  source.query.from = RangeBound{RangeBound::Unit::height, answer->finality.headers.front().height + 1};
  source.proven_opening_balance = answer->proof.account.balance;
  const FinalAccount& closing = source.session.state;
  const RangeBound end = source.query.to.value_or(RangeBound());
  const bool ends_at_proof = end.unit == RangeBound::Unit::height && end.value == closing.height;
  source.opens_at_latest_proof = ends_at_proof && answer->finality.headers.front().height == closing.height;
  if (answer->proof.account.entry_count != 0 && ends_at_proof &&
      answer->finality.headers.front().height <= closing.height) {
    source.completeness.emplace(*answer, *closing.proof);
  }
  return {};
}

Result<CommandOutput> run_statement(const StatementOptions& options, bool prints_json) {
  const auto from = parse_bound("--from", options.from);
  PROOFLEDGER_RETURN_IF_ERROR(from);
  const auto end = parse_bound(options.end_option, options.end);
  PROOFLEDGER_RETURN_IF_ERROR(end);
  // The bound of an inclusive date is the start of the next day, where producers accept an empty period.
  const bool ends_with_date = *end && (*end)->unit == RangeBound::Unit::time_ms && options.end_option != "--before" &&
                              options.end.find('T') == std::string::npos;
  if (ends_with_date && *from && (*from)->unit == (*end)->unit && (*from)->value == (*end)->value)
    return make_error(usage_error_code, "--from {} is after {} {}", options.from, options.end_option, options.end);
  if (!options.csv_file.empty())
    PROOFLEDGER_RETURN_IF_ERROR(check_output_file(options.csv_file, {options.opening_proof_file}));
  if (!options.camt_file.empty()) {
    std::vector<std::filesystem::path> input_files = options.payout_results_files;
    input_files.push_back(options.opening_proof_file);
    PROOFLEDGER_RETURN_IF_ERROR(check_output_file(options.camt_file, input_files));
  }
  if (!options.closing_proof_file.empty()) PROOFLEDGER_RETURN_IF_ERROR(check_output_file(options.closing_proof_file));
  const Result<WalletSession> session = open_wallet(options.wallet);
  PROOFLEDGER_RETURN_IF_ERROR(session);
  const Result<RegistryAnswer> registry = session->client->prove_registry();
  PROOFLEDGER_RETURN_IF_ERROR(registry);
  const AccountId account_id = options.wallet.account_id;
  StatementSource source{*session,
                         {.account_id = account_id,
                          .from = *from,
                          .to = end->value_or(RangeBound{RangeBound::Unit::height, session->state.height}),
                          .entry_count_max = first_page_entry_count,
                          .includes_currencies = true},
                         {account_id, session->state.currency, registry->proof.registry}};
  if (!*from && account_id >= session->client->get_chain().genesis.account_count) source.proven_opening_balance = 0;
  // A checkpoint rejects the earliest receipts.
  const bool has_all_receipts = !session->client->get_settings().checkpoint && session->state.proof;
  if (!options.opening_proof_file.empty()) {
    PROOFLEDGER_RETURN_IF_ERROR(apply_opening_proof(options.opening_proof_file, source));
  } else if (!*from && !*end && has_all_receipts && session->client->get_producer_count() == 1) {
    source.completeness.emplace(*session->state.proof);
  }
  Result<CommandOutput> output = !options.camt_file.empty() ? write_camt_statement(source, options)
                                 : options.csv_file.empty() ? print_statement(source, prints_json)
                                                            : write_csv_statement(source, options.csv_file);
  if (output && !options.closing_proof_file.empty()) {
    // The next statement begins after this proof, so it is saved only once the reader has the entries.
    const std::string proof = format_balance_proof(*session->state.proof, registry->proof.registry.get_generation());
    output->on_printed = [path = options.closing_proof_file, proof] { return write_result_file(path, proof); };
  }
  return output;
}

}  // namespace

void add_statement_command(CommandLine& command_line, CLI::App& wallet_group) {
  const auto options = std::make_shared<StatementOptions>();
  CLI::App& command = add_read_command(
      command_line, wallet_group, "statement", "List the final transactions of a wallet, and check that they add up",
      options->wallet.connection,
      [options, &command_line] { return run_statement(*options, command_line.prints_json()); });
  add_wallet_options(command, options->wallet);
  command.add_option("--from", options->from, "First height, UTC date or UTC time (default: the first block)")
      ->type_name("BOUND");
  command.add_option("--after-proof", options->opening_proof_file, "Begin after the proven balance of --save-proof")
      ->excludes("--from", "--allow-stale")
      ->type_name("FILE");
  std::vector end_options{
      command.add_option("--save-proof", options->closing_proof_file, "Write the proof of the closing balance")
          ->type_name("FILE")};
  for (const auto& [name, description] : {std::pair{"--through", "Last height or UTC date (default: the final height)"},
                                          {"--before", "First height, UTC date or UTC time to leave out"},
                                          {"--to", "Like --through, but like --before for a time"}}) {
    const auto set_end = [options, option_name = name](const std::string& text) {
      options->end = text;
      options->end_option = option_name;
    };
    CLI::Option* option = command.add_option_function<std::string>(name, set_end, description)->type_name("BOUND");
    for (CLI::Option* other : end_options) option->excludes(other);
    end_options.push_back(option);
  }
  command.add_option("--csv", options->csv_file, "Write the entries to this file, and print only the balances")
      ->type_name("FILE");
  command.add_option("--camt", options->camt_file, "Write the debits and credits as ISO 20022 camt.053 instead")
      ->excludes("--csv")
      ->type_name("XML");
  command.add_option("--camt-version", options->camt_version, "camt.053.001.02, or by default camt.053.001.08")
      ->transform(make_decimal_range(2, 8))
      ->check(CLI::IsMember({2, 8}))
      ->needs("--camt");
  command
      .add_option("--payout-results", options->payout_results_files,
                  "Adds a payout's ids and full references to --camt")
      ->needs("--camt")
      ->type_name("CSV");
}

}  // namespace proofledger
