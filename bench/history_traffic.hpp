#pragma once

#include <random>

#include "ledger/committer.hpp"
#include "ordering/manifest.hpp"

namespace proofledger {

struct GeneratedBlock {
  OrderedBlockPtr ordered;
  CommittedBlock committed;
};

/// Makes final blocks of the reference traffic, without signatures or execution: every transfer is applied. Half come
/// from account 0 through 16 lanes, which take its nonces in turn. The other senders and all recipients follow Zipf 0.9
/// over 40 million accounts.
class HistoryTraffic {
 public:
  static constexpr uint64_t account_count = 40'000'000;
  static constexpr uint64_t block_interval_ms = 50;

  HistoryTraffic(const BlockHeader& genesis_header, uint64_t seed) : parent_(genesis_header), engine_(seed) {}

  /// Scatters the ranks with a prime. Rank 0 is account 0.
  static AccountId get_account_id(uint64_t rank) {
    return static_cast<AccountId>(rank * 2'654'435'761 % account_count);
  }

  GeneratedBlock generate_block(uint32_t size) {
    std::vector<BatchPtr> batches;
    for (uint32_t begin = 0; begin < size; begin += batch_size) {
      Batch batch{.transactions = std::vector<Transaction>(std::min(batch_size, size - begin))};
      for (Transaction& transaction : batch.transactions) transaction = generate_transfer(batch_count_);
      ++batch_count_;
      batches.push_back(hash_batch(std::move(batch)));
    }
    const uint64_t timestamp_ms = (parent_.height + 1) * block_interval_ms;
    const OrderedBlockPtr ordered = create_block({parent_.height, parent_.ordering_id}, timestamp_ms, batches);
    const BlockResults results{.results = std::vector<ExecutionResult>(size, Outcome::applied)};
    BlockOutcomes outcomes = build_block_outcomes(*ordered->block, results);
    parent_ = {.height = parent_.height + 1,
               .timestamp_ms = timestamp_ms,
               .transaction_count = size,
               .outcome_count = size,
               .parent_hash = hash_header(parent_),
               .ordering_id = ordered->block->ordering_id,
               .outcome_root = outcomes.tree.get_root(),
               .next_membership_hash = parent_.next_membership_hash};
    return {
        ordered,
        {std::make_shared<const ExecutedBlock>(ExecutedBlock{ordered->block, results}), parent_, std::move(outcomes)}};
  }

  /// Returns the balance modulo 2^64, from an opening balance of 0.
  Amount get_balance(AccountId account_id) const { return accounts_[account_id].balance; }

 private:
  static constexpr uint32_t batch_size = 256;

  struct AccountState {
    Amount balance = 0;
    Nonce next_nonce = 0;
  };

  Transaction generate_transfer(size_t batch_index) {
    const AccountId sender = engine_() % 2 == 0 ? 0 : draw_account_id();
    const uint64_t lane = batch_index % lane_nonces_.size();
    const Nonce nonce =
        sender == 0 ? (lane_nonces_.at(lane)++ * lane_nonces_.size()) + lane : accounts_[sender].next_nonce++;
    const Transfer transfer{.recipient = draw_account_id(), .amount = 1 + (engine_() % 100'000)};
    accounts_[sender].balance -= transfer.amount;
    accounts_[transfer.recipient].balance += transfer.amount;
    return {.sender = sender, .nonce = nonce, .operation = transfer};
  }

  /// Inverts the continuous approximation of the distribution.
  AccountId draw_account_id() {
    static const double mass = std::pow(static_cast<double>(account_count), 0.1) - 1;
    return get_account_id(
        static_cast<uint64_t>(std::pow(1 + (mass * std::generate_canonical<double, 53>(engine_)), 10)));
  }

  BlockHeader parent_;
  std::mt19937_64 engine_;
  std::vector<AccountState> accounts_ = std::vector<AccountState>(account_count);
  size_t batch_count_ = 0;
  std::array<Nonce, 16> lane_nonces_{};
};

}  // namespace proofledger
