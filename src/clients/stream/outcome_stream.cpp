#include "stream/outcome_stream.hpp"

#include "ledger/effects.hpp"
#include "wallet/statement_balances.hpp"
#include "wallet/statement_check.hpp"
#include "wallet/used_key_check.hpp"
#include "wallet/wallet.hpp"

namespace proofledger {
namespace {

constexpr uint32_t page_size = 2000;
/// Each attempt starts at another producer.
constexpr int page_attempt_count_max = 4;

OutcomePosition get_position(const SubmissionResult& receipt) {
  return {receipt.get_height(), receipt.get_outcome_index()};
}

/// The client has verified each receipt, but not their order or selection.
std::vector<SubmissionResult> list_receipts(OutcomesAnswer& answer) {
  std::vector<SubmissionResult> receipts;
  for (BlockReceipts& block : answer.receipts) {
    const auto proof = std::make_shared<const OutcomeProof>(std::move(block.proof));
    for (uint32_t offset = 0; offset < block.transactions.size(); ++offset) {
      receipts.push_back({.status = SubmissionStatus::finalized,
                          .transaction = std::move(block.transactions[offset]),
                          .proof = proof,
                          .record_offset = offset});
    }
  }
  return receipts;
}

tl::unexpected<Error> make_gap_error(const OutcomePosition& position) {
  return make_error("answer_invalid", "a producer did not send the receipt {} of block {}", position.index,
                    position.height);
}

/// Archives never prune, so on a chain that has one, "pruned" means that none has answered in time.
Error classify_pruned_error(const Client& client, const Error& error) {
  const std::shared_ptr<const ChainContext> chain = client.get_epochs().get_chain();
  if (error.code != "pruned" || std::ranges::none_of(chain->membership.producers, &ProducerMember::is_archive))
    return error;
  return {"unavailable", "no archive has answered; " + error.message};
}

class WalletStream : public OutcomeStream {
 public:
  WalletStream(Client& client, AccountId account_id, bool checks_used_keys)
      : OutcomeStream(client), wallet_(client, account_id, {}, client.get_settings().query_timeout) {
    if (checks_used_keys) used_keys_ = std::make_shared<UsedKeyCheck>(account_id);
  }

 private:
  struct Progress {
    StatementQuery query;
    StatementCheck check;
  };

  Result<BlockHeader> start_round() override {
    return wallet_.prove_account().map([&](const FinalAccount& state) {
      closing_state_ = state;
      return state.proof->finality.headers.front();
    });
  }

  Result<Page> fetch_page(const OutcomePosition& start, Height last_height) override {
    using enum RangeBound::Unit;
    next_progress_ = progress_.value_or(Progress{{.account_id = wallet_.get_id(),
                                                  .from = RangeBound{height, start.height},
                                                  .to = RangeBound{height, last_height},
                                                  .entry_count_max = page_size},
                                                 StatementCheck(wallet_.get_id())});
    Result<StatementAnswer> answer = get_client().fetch_statement(next_progress_->query);
    PROOFLEDGER_RETURN_IF_ERROR(answer);
    PROOFLEDGER_RETURN_IF_ERROR(next_progress_->check.add_page(*answer));
    PROOFLEDGER_RETURN_IF_ERROR(check_statement_balances(*answer, {opening_balance_, closing_state_.account.balance}));
    next_progress_->query.cursor = answer->next_cursor;
    // A statement begins with a whole block.
    std::erase_if(answer->entries, [&](const StatementEntry& entry) { return entry.entry.position < start; });
    Page page{.ends_round = !answer->next_cursor};
    for (std::span entries = answer->entries; page.outcomes.size() < entries.size();)
      PROOFLEDGER_RETURN_IF_ERROR(add_receipts(entries.subspan(page.outcomes.size()), page));
    PROOFLEDGER_RETURN_IF_ERROR(check_used_keys(page));
    return page;
  }

  Status check_used_keys(const Page& page) {
    if (!used_keys_) return {};
    next_used_keys_ = page.outcomes.empty() ? used_keys_ : std::make_shared<UsedKeyCheck>(*used_keys_);
    for (const StreamedOutcome& outcome : page.outcomes)
      next_used_keys_->add_receipt(outcome.receipt.transaction, outcome.receipt.get_record().outcome);
    return page.ends_round ? next_used_keys_->check_account(closing_state_.proof->proof.account) : Status();
  }

  /// Adds at least the first of `entries`.
  Status add_receipts(std::span<const StatementEntry> entries, Page& page) {
    Result<OutcomesAnswer> answer = fetch_receipts({.first_position = entries.front().entry.position,
                                                    .last_height = entries.back().entry.position.height,
                                                    .account_id = wallet_.get_id(),
                                                    .entry_count_max = static_cast<uint32_t>(entries.size())});
    PROOFLEDGER_RETURN_IF_ERROR(answer);
    std::vector<SubmissionResult> receipts = list_receipts(*answer);
    if (receipts.empty()) return make_gap_error(entries.front().entry.position);
    for (size_t index = 0; index < std::min(receipts.size(), entries.size()); ++index) {
      const auto& [entry, change, balance] = entries[index];
      SubmissionResult& receipt = receipts[index];
      if (get_position(receipt) != entry.position || receipt.get_record() != entry.record ||
          encode(receipt.transaction.operation) != encode(entry.operation)) {
        return make_gap_error(entry.position);
      }
      page.outcomes.push_back({.receipt = std::move(receipt),
                               .effect = WalletEffect{wallet_.get_id(), closing_state_.currency, change, balance}});
    }
    return {};
  }

  void accept_page() override {
    used_keys_ = std::move(next_used_keys_);
    progress_ = std::move(next_progress_);
    if (progress_->query.cursor) return;
    progress_.reset();
    opening_balance_ = closing_state_.account.balance;
  }

  Wallet wallet_;
  /// Proven by the previous round.
  std::optional<Amount> opening_balance_;
  FinalAccount closing_state_;
  /// Unset before the first page of a round.
  std::optional<Progress> progress_;
  std::optional<Progress> next_progress_;
  /// Set if the stream began at block 1 with one producer. Only a page with outcomes copies it.
  std::shared_ptr<UsedKeyCheck> used_keys_;
  std::shared_ptr<UsedKeyCheck> next_used_keys_;
};

class LedgerStream : public OutcomeStream {
 public:
  explicit LedgerStream(Client& client) : OutcomeStream(client) {}

 private:
  Result<BlockHeader> start_round() override {
    return get_client().prove_registry().map([](const RegistryAnswer& head) { return head.finality.headers.front(); });
  }

  Result<Page> fetch_page(const OutcomePosition& start, Height last_height) override {
    // Pages without outcomes move only position_.
    const OutcomePosition first_position = std::max(start, position_);
    Result<OutcomesAnswer> answer =
        fetch_receipts({.first_position = first_position, .last_height = last_height, .entry_count_max = page_size});
    PROOFLEDGER_RETURN_IF_ERROR(answer);
    next_position_ = first_position;
    Page page;
    for (SubmissionResult& receipt : list_receipts(*answer)) {
      if (receipt.get_height() > last_height) break;
      outcome_counts_[receipt.get_height()] = receipt.proof->finality.headers.front().outcome_count;
      PROOFLEDGER_RETURN_IF_ERROR(skip_to(get_position(receipt)));
      ++next_position_.index;
      page.outcomes.push_back({.receipt = std::move(receipt)});
    }
    const OutcomePosition end{last_height + 1, 0};
    PROOFLEDGER_RETURN_IF_ERROR(skip_to(std::min(answer->next_position, end)));
    if (next_position_ == first_position) return make_gap_error(first_position);
    page.ends_round = next_position_ == end;
    return page;
  }

  /// Fails unless the headers show that no outcome lies between next_position_ and `position`.
  Status skip_to(const OutcomePosition& position) {
    for (; next_position_.height < position.height; next_position_ = {next_position_.height + 1, 0}) {
      if (!outcome_counts_.contains(next_position_.height))
        PROOFLEDGER_RETURN_IF_ERROR(load_outcome_counts(next_position_.height, position.height - 1));
      if (next_position_.index != outcome_counts_.at(next_position_.height)) return make_gap_error(next_position_);
    }
    return next_position_ == position ? Status() : make_gap_error(next_position_);
  }

  Status load_outcome_counts(Height first_height, Height last_height) {
    return get_client().fetch_header_range({first_height, last_height}).map([&](const FinalityProof& proof) {
      for (const BlockHeader& header : proof.headers) outcome_counts_[header.height] = header.outcome_count;
    });
  }

  void accept_page() override {
    position_ = next_position_;
    outcome_counts_.erase(outcome_counts_.begin(), outcome_counts_.lower_bound(position_.height));
  }

  OutcomePosition position_;
  OutcomePosition next_position_;
  /// By height, from verified headers.
  std::map<Height, uint32_t> outcome_counts_;
};

}  // namespace

Result<std::unique_ptr<OutcomeStream>> OutcomeStream::open(Client& client, std::optional<AccountId> account_id,
                                                           const std::optional<OutcomeCursor>& cursor) {
  const Result<RegistryAnswer> head = client.prove_registry();
  PROOFLEDGER_RETURN_IF_ERROR(head);
  if (const Status status = cursor ? check_outcome_cursor(client, *head, *cursor) : Status(); !status)
    return tl::unexpected(classify_pruned_error(client, status.error()));
  std::unique_ptr<OutcomeStream> stream;
  if (account_id) {
    const bool has_whole_history = cursor && cursor->position <= OutcomePosition{1, 0};
    stream = std::make_unique<WalletStream>(client, *account_id, has_whole_history && client.get_producer_count() == 1);
  } else {
    stream = std::make_unique<LedgerStream>(client);
  }
  const BlockHeader& header = head->finality.headers.front();
  stream->cursor_ = cursor.value_or(OutcomeCursor{{header.height + 1, 0}, hash_header(header)});
  stream->cursor_.generation = head->proof.registry.get_generation();
  stream->registry_ = head->proof.registry;
  return stream;
}

Result<std::vector<StreamedOutcome>> OutcomeStream::read_page() {
  if (!round_end_) {
    const Result<BlockHeader> header = start_round();
    PROOFLEDGER_RETURN_IF_ERROR(client_.check_chain());
    PROOFLEDGER_RETURN_IF_ERROR(header);
    is_current_ = header->height < cursor_.position.height;
    if (is_current_) return {};
    round_end_ = *header;
  }
  Result<Page> page = fetch_page(cursor_.position, round_end_->height);
  for (int count = 1; count < page_attempt_count_max && !page && page.error().code == "answer_invalid"; ++count)
    page = fetch_page(cursor_.position, round_end_->height);
  PROOFLEDGER_RETURN_IF_ERROR(client_.check_chain());
  if (!page) return tl::unexpected(classify_pruned_error(client_, page.error()));
  PROOFLEDGER_RETURN_IF_ERROR(load_currencies(page->outcomes));

  accept_page();
  const OutcomeProof* hashed_proof = nullptr;
  for (StreamedOutcome& outcome : page->outcomes) {
    const SubmissionResult& receipt = outcome.receipt;
    if (std::exchange(hashed_proof, receipt.proof.get()) != receipt.proof.get())
      cursor_.header_hash = hash_header(receipt.proof->finality.headers.front());
    cursor_.position = {receipt.get_height(), receipt.get_outcome_index() + 1};
    outcome.cursor = cursor_;
  }
  is_current_ = page->ends_round;
  if (is_current_) {
    cursor_ = {{round_end_->height + 1, 0}, hash_header(*round_end_), cursor_.generation};
    round_end_.reset();
  }
  return std::move(page->outcomes);
}

// A query that outlasts attempt_timeout goes to further producers, whose answers would share a slow link.
Result<OutcomesAnswer> OutcomeStream::fetch_receipts(OutcomesQuery query) {
  query.includes_receipts = true;
  query.entry_count_max = std::min(query.entry_count_max, receipt_count_max_);
  const auto start_time = std::chrono::steady_clock::now();
  Result<OutcomesAnswer> answer = client_.fetch_outcomes(query);
  const auto duration = std::chrono::steady_clock::now() - start_time;
  const Duration attempt_timeout = client_.get_settings().attempt_timeout;
  if (duration > attempt_timeout) {
    receipt_count_max_ = std::max(receipt_count_max_ / 2, initial_receipt_count);
  } else if (answer) {
    size_t count = 0;
    for (const BlockReceipts& block : answer->receipts) count += block.transactions.size();
    const size_t growth_factor = duration < attempt_timeout / 4 ? 4 : 2;
    receipt_count_max_ =
        static_cast<uint32_t>(std::clamp<size_t>(growth_factor * count, receipt_count_max_, page_size));
  }
  return answer;
}

Status OutcomeStream::load_currencies(std::span<const StreamedOutcome> outcomes) {
  bool has_new_currency = false;
  for (const StreamedOutcome& outcome : outcomes) {
    if (outcome.receipt.get_record().outcome != Outcome::applied) continue;
    visit_postings(0, outcome.receipt.transaction.operation, [&](const Posting& posting) {
      has_new_currency |= posting.currency != CurrencyCode() && registry_.find_currency(posting.currency) == nullptr;
    });
  }
  if (!has_new_currency) return {};
  return client_.prove_registry().map([&](const RegistryAnswer& head) { registry_ = head.proof.registry; });
}

}  // namespace proofledger
