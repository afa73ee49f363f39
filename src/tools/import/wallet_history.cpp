#include "import/wallet_history.hpp"

#include <set>

#include "payout/payout_log.hpp"

namespace proofledger {
namespace {

constexpr uint32_t statement_source_count = 2;

/// The union of the producers' statements.
struct StatementClaims {
  std::set<OutcomePosition> cosigned_positions;
  std::map<Height, uint64_t> times_ms;
};

bool is_cosigned_by(AccountId account_id, const Operation& operation) {
  const std::span<const Cosignature> cosignatures = get_cosignatures(operation);
  return std::ranges::find(cosignatures, account_id, &Cosignature::account_id) != cosignatures.end();
}

std::pair<AccountId, Nonce> get_entry_key(const FinalTransaction& receipt) {
  return {receipt.transaction.sender, receipt.transaction.nonce};
}

Result<StatementClaims> read_statements(Wallet& wallet, Height first_height, Height last_height) {
  StatementClaims claims;
  if (first_height > last_height) return claims;
  const auto add_entry = [&](const OutcomeEntry& entry) {
    const OutcomeRecord& record = entry.record;
    claims.times_ms.emplace(entry.position.height, entry.ledger_time_ms);
    if (record.outcome == Outcome::applied && is_cosigned_by(wallet.get_id(), entry.operation)) {
      claims.cosigned_positions.insert(entry.position);
    }
  };
  const std::shared_ptr<const ChainContext> chain = wallet.get_client().get_epochs().get_chain();
  uint32_t source_count = 0;
  Error last_error{"answer_unconfirmed", "the membership has no other producer"};
  for (uint32_t index = 0; index < chain->get_member_count(NodeRole::producer); ++index) {
    if (!chain->is_member({NodeRole::producer, index})) continue;
    const Status status = wallet.scan_statement(first_height, last_height, add_entry, index);
    if (!status) {
      last_error = status.error();
    } else if (++source_count == statement_source_count) {
      return claims;
    }
  }
  return make_error(last_error.code,
                    "the import needs the statement of wallet {} for the heights {} to {} from {} producers or "
                    "archives, but {} served it: {}. If no transaction that the wallet cosigned below a height can be "
                    "requested again, --cosigned-from-height omits those blocks",
                    wallet.get_id(), first_height, last_height, statement_source_count, source_count,
                    last_error.message);
}

/// Uses the stream of outcomes, because a look-up needs a token that covers the sender.
Result<FinalTransaction> fetch_cosigned_transaction(Wallet& wallet, OutcomePosition position) {
  const Result<OutcomesAnswer> answer = wallet.get_client().fetch_outcomes({.first_position = position,
                                                                            .last_height = position.height,
                                                                            .account_id = wallet.get_id(),
                                                                            .entry_count_max = 1,
                                                                            .includes_receipts = true});
  PROOFLEDGER_RETURN_IF_ERROR(answer);
  for (const auto& [proof, transactions] : answer->receipts) {
    if (proof.finality.headers.front().height == position.height && proof.indexes.front() == position.index)
      return FinalTransaction{transactions.front(), proof.records.front().outcome, position.height};
  }
  return make_error("answer_invalid", "a statement of wallet {} has outcome {} of block {}, but no receipt arrived",
                    wallet.get_id(), position.index, position.height);
}

}  // namespace

std::string describe_original(const OriginalTransaction& original) {
  if (original.nonce == no_nonce) return fmt::format("a transaction with a key of wallet {}", original.sender);
  return fmt::format("nonce {} of wallet {}", original.nonce, original.sender);
}

const HistoryEntry* WalletHistory::find_entry(const OriginalTransaction& name) const {
  const auto entry = entries.find({name.sender, name.nonce});
  return entry == entries.end() ? nullptr : &entry->second;
}

Status extend_history(Wallet& wallet, Height last_height, WalletHistory& history) {
  if (last_height <= history.last_height) return {};
  wallet.observe_final_height(last_height);
  Result<StatementClaims> claims =
      read_statements(wallet, std::max(history.last_height + 1, history.first_cosigned_height), last_height);
  PROOFLEDGER_RETURN_IF_ERROR(claims);
  const auto add_entry = [&](std::pair<AccountId, Nonce> key, const FinalTransaction& receipt) {
    const Transaction& transaction = receipt.transaction;
    history.entries[key] = {.name = {transaction.sender, transaction.nonce},
                            .operation = transaction.operation,
                            .outcome = receipt.outcome,
                            .expiry_height = transaction.expiry_height,
                            .height = receipt.height,
                            .time_ms = claims->times_ms[receipt.height]};
  };

  const Result<NonceSet> used_nonces = wallet.prove_used_nonces({0, nonce_max});
  PROOFLEDGER_RETURN_IF_ERROR(used_nonces);
  PROOFLEDGER_RETURN_IF_ERROR(
      wallet.scan_transactions(*used_nonces - history.used_nonces, [&](const FinalTransaction& receipt) {
        if (receipt.height > last_height) return;
        history.used_nonces += make_nonce_interval({receipt.transaction.nonce, get_last_nonce(receipt.transaction)});
        if (!std::holds_alternative<CancelNonces>(receipt.transaction.operation))
          add_entry(get_entry_key(receipt), receipt);
      }));

  for (const OutcomePosition& position : claims->cosigned_positions) {
    const Result<FinalTransaction> receipt = fetch_cosigned_transaction(wallet, position);
    PROOFLEDGER_RETURN_IF_ERROR(receipt);
    if (receipt->outcome == Outcome::applied && is_cosigned_by(wallet.get_id(), receipt->transaction.operation)) {
      const std::pair<AccountId, Nonce> position_key(UINT32_MAX, (position.height << 32) | position.index);
      add_entry(receipt->transaction.payment ? position_key : get_entry_key(*receipt), *receipt);
    }
  }
  for (auto& [name, entry] : history.entries) {
    if (entry.time_ms != 0 || !is_log_entry(entry.name.nonce, entry.operation)) continue;
    PROOFLEDGER_RETURN_IF_ERROR(wallet.get_client().fetch_header(entry.height).map([&](const BlockHeader& header) {
      entry.time_ms = header.timestamp_ms;
    }));
  }
  history.last_height = last_height;
  return {};
}

}  // namespace proofledger
