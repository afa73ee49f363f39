#include "cli/statement_rows.hpp"

#include <set>
#include <sstream>

#include "base/hex.hpp"
#include "cli/time_text.hpp"
#include "ledger/amount.hpp"
#include "payout/payout_log.hpp"
#include "payout/spreadsheet_amount.hpp"
#include "wallet/reference.hpp"

namespace proofledger {
namespace {

enum Column : uint8_t {
  entry_time,
  height,
  kind,
  outcome,
  counterparty,
  amount,
  debit,
  credit,
  balance,
  reference,
  nonce,
  currency,
  payment_id
};

/// Returns the reservation that `entry` creates or resolves, if any.
std::optional<Reservation> find_entry_reservation(const OutcomeEntry& entry) {
  return find_reservation({.sender = entry.record.sender, .operation = entry.operation, .payment = entry.payment});
}

/// Returns the other wallets of the postings of `account_id`, separated by spaces.
std::string format_counterparties(const OutcomeEntry& entry, AccountId account_id, std::span<const Posting> postings) {
  std::set<AccountId> account_ids;
  for (const Posting& posting : postings) {
    if (posting.debited_account == account_id && posting.credited_account)
      account_ids.insert(*posting.credited_account);
    if (posting.credited_account == account_id && posting.debited_account) account_ids.insert(*posting.debited_account);
  }
  if (const auto terms = find_entry_reservation(entry); terms && account_ids.empty()) {
    return std::to_string(account_id == terms->payer ? terms->recipient : terms->payer);
  }
  // An issuer or a compliance authority and the wallet that it acts on are each other's counterparty.
  if (account_ids.empty() && account_id != entry.record.sender) return std::to_string(entry.record.sender);
  if (account_ids.empty() && (find_reference(entry.operation) || find_recovery_policy(entry.operation) != nullptr ||
                              find_controlled_account({.operation = entry.operation}))) {
    visit_named_accounts({.sender = account_id, .operation = entry.operation}, [&](AccountId named_id) {
      if (named_id != account_id) account_ids.insert(named_id);
    });
  }
  return fmt::to_string(fmt::join(account_ids, " "));
}

/// `account_ids` is the result of format_counterparties().
void add_counterparties(const std::string& account_ids, boost::json::object& entry) {
  boost::json::array counterparties;
  std::istringstream stream(account_ids);
  for (AccountId account_id = 0; stream >> account_id;) counterparties.emplace_back(account_id);
  if (counterparties.size() == 1) entry["counterparty"] = counterparties.front();
  entry["counterparties"] = std::move(counterparties);
}

/// Returns the attempt with which the wallet cosigned, or else the sender's.
std::optional<PaymentAttempt> find_payment(const OutcomeEntry& entry, AccountId account_id) {
  for (const Cosignature& cosignature : get_cosignatures(entry.operation)) {
    if (cosignature.account_id == account_id && cosignature.payment) return cosignature.payment;
  }
  return entry.payment;
}

}  // namespace

std::vector<Posting> StatementFormatter::list_postings(const OutcomeEntry& entry) const {
  std::vector<Posting> postings;
  if (is_log_entry(entry.record.first_nonce, entry.operation)) return postings;
  visit_postings(entry.record.sender, entry.operation, [&](Posting posting) {
    if (posting.currency == CurrencyCode()) {
      if (postings.size() < entry.currencies.size()) posting.currency = entry.currencies[postings.size()];
      if (is_own_posting(posting)) posting.currency = currency_.code;
    }
    postings.push_back(posting);
  });
  return postings;
}

std::pair<std::string, std::string> StatementFormatter::format_posting_amount(const Posting& posting) const {
  const Currency* known = registry_.find_currency(posting.currency);
  if (known == nullptr) return {};
  return {format_amount(posting.amount, known->decimal_count), std::string(get_currency_code(*known))};
}

StatementRow StatementFormatter::format_net_row(const StatementEntry& entry, std::span<const Posting> postings) const {
  const OutcomeRecord& record = entry.entry.record;
  const Operation& operation = entry.entry.operation;
  StatementRow row;
  row[entry_time] = format_utc_time(entry.entry.ledger_time_ms);
  row[height] = std::to_string(entry.entry.position.height);
  row[kind] = operation_kind_names.at(operation.index());
  row[outcome] = get_outcome_name(record.outcome);
  row[balance] = format_amount(entry.balance, currency_.decimal_count);
  if (record.first_nonce != no_nonce) row[nonce] = std::to_string(record.first_nonce);
  if (const auto payment = find_payment(entry.entry, account_id_)) row[payment_id] = format_hex(payment->id);
  if (entry.change != 0)
    row[entry.change < 0 ? debit : credit] = format_amount(std::abs(entry.change), currency_.decimal_count);
  if (is_log_entry(record.first_nonce, operation)) {
    row[kind] = "payout_log_entry";
    row[outcome] = "recorded";
    return row;
  }
  row[counterparty] = format_counterparties(entry.entry, account_id_, postings);
  if (const auto value = find_reference(operation)) row[reference] = format_reference(*value);
  if (const auto* freezing = find_kind<SetFrozen>(operation)) row[kind] = freezing->is_frozen ? "freeze" : "unfreeze";
  // These two connect the rows of one reservation.
  if (const auto terms = find_entry_reservation(entry.entry)) {
    row[payment_id] = format_hex(terms->id);
    row[reference] = format_reference(terms->reference);
    if (postings.empty()) {
      std::tie(row[amount], row[currency]) =
          format_posting_amount({.amount = terms->amount, .currency = terms->currency});
    }
  }
  const BalanceChange net_change = sum_postings(record.sender, operation, account_id_);
  if (postings.size() == 1) {
    std::tie(row[amount], row[currency]) = format_posting_amount(postings.front());
  } else if (net_change != 0) {
    std::tie(row[amount], row[currency]) =
        format_posting_amount({.amount = std::min(net_change, 0 - net_change), .currency = currency_.code});
  }
  return row;
}

std::vector<StatementRow> StatementFormatter::format_rows(const StatementEntry& entry, bool books_self_payment) const {
  std::vector<Posting> postings = list_postings(entry.entry);
  const StatementRow net_row = format_net_row(entry, postings);
  const bool is_self_payment = postings.size() == 1 && postings.front().debited_account == account_id_ &&
                               postings.front().credited_account == account_id_;
  if (postings.size() <= 1 && !(books_self_payment && is_self_payment)) return {net_row};
  const auto is_own = [this](const Posting& posting) { return is_own_posting(posting); };
  if (std::ranges::any_of(postings, is_own)) std::erase_if(postings, std::not_fn(is_own));
  const bool is_applied = entry.entry.record.outcome == Outcome::applied;
  Amount running_balance = entry.balance - static_cast<Amount>(entry.change);
  std::vector<StatementRow> rows;
  for (const Posting& posting : postings) {
    StatementRow& row = rows.emplace_back(net_row);
    std::tie(row[amount], row[currency]) = format_posting_amount(posting);
    const bool is_debit = is_applied && posting.debited_account == account_id_;
    const bool is_credit = is_applied && posting.credited_account == account_id_;
    row[debit] = is_debit ? row[amount] : "";
    row[credit] = is_credit ? row[amount] : "";
    running_balance += (is_credit ? posting.amount : 0) - (is_debit ? posting.amount : 0);
    row[balance] = format_amount(running_balance, currency_.decimal_count);
    row[counterparty] = is_own(posting)
                            ? format_counterparties(entry.entry, account_id_, {&posting, 1})
                            : fmt::format("{} {}", posting.debited_account.value(), posting.credited_account.value());
  }
  return rows;
}

boost::json::object StatementFormatter::format_json(const StatementEntry& entry) const {
  const std::vector<Posting> postings = list_postings(entry.entry);
  const StatementRow row = format_net_row(entry, postings);
  boost::json::object json;
  for (size_t index = 0; index < row.size(); ++index) {
    if (row[index].empty()) continue;
    if (index == counterparty) {
      add_counterparties(row[index], json);
    } else if (index == height) {
      json["height"] = entry.entry.position.height;
    } else {
      json[statement_column_names[index]] = row[index];
    }
  }
  boost::json::array& list = json["postings"].emplace_array();
  for (const Posting& posting : postings) {
    boost::json::object& item = list.emplace_back(boost::json::object_kind).get_object();
    if (posting.debited_account) item["debited_wallet"] = *posting.debited_account;
    if (posting.credited_account) item["credited_wallet"] = *posting.credited_account;
    item["amount_minor_units"] = std::to_string(posting.amount);
    if (const auto [amount_text, code] = format_posting_amount(posting); !code.empty()) {
      item["amount"] = amount_text;
      item["currency"] = code;
    }
  }
  return json;
}

std::string format_table(std::span<const StatementRow> rows) {
  std::array<size_t, statement_column_names.size()> widths{};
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

}  // namespace proofledger
