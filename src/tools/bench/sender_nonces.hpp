#pragma once

#include <deque>
#include <functional>
#include <future>
#include <map>

#include "api/messages.hpp"
#include "bench/traffic_generator.hpp"
#include "client/nonce_allocator.hpp"

namespace proofledger {

/// The next unused nonces of all wallets, in four bytes for each. A wallet is read from the cluster before its first
/// use.
class SenderNonces {
 public:
  /// Receives at most query_account_count_max ids, and returns one entry for each.
  using AccountReader = std::function<Result<AccountsAnswer>(const std::vector<AccountId>&)>;

  SenderNonces(uint32_t wallet_count, AccountReader read_accounts)
      : read_accounts_(std::move(read_accounts)), next_nonces_(wallet_count, unread_marker) {}

  /// `wallet` uses each `window_size` of its next `nonce_count` nonces in random order. It leaves no gap if it uses
  /// all.
  struct Shuffle {
    AccountId wallet = 0;
    uint64_t window_size = 1;
    uint64_t nonce_count = 0;
    std::mt19937_64 generator;
  };
  void set_shuffle(const Shuffle& shuffle) { shuffle_ = shuffle; }

  /// Starts to read the new senders of `transfers`, with concurrent calls of the AccountReader on other threads.
  void prefetch_senders(std::span<const PlannedTransfer> transfers) { start_reads(transfers, std::launch::async); }
  /// Sets the nonce and the currency of each transfer, in order. After an error the object is unusable.
  Status assign_nonces(std::span<PlannedTransfer> transfers);

 private:
  static constexpr uint32_t unread_marker = UINT32_MAX;
  static constexpr uint32_t reading_marker = UINT32_MAX - 1;
  /// The wallet has gaps or a large nonce, and its state is in allocators_.
  static constexpr uint32_t allocator_marker = UINT32_MAX - 2;

  struct Read {
    std::vector<AccountId> wallets;
    std::future<Result<AccountsAnswer>> answer;
  };

  CurrencyCode get_currency(AccountId wallet) const;
  void start_reads(std::span<const PlannedTransfer> transfers, std::launch policy);
  Status finish_oldest_read();
  std::optional<Nonce> allocate_nonce(AccountId wallet);
  std::optional<Nonce> draw_shuffled_nonce();

  AccountReader read_accounts_;
  std::deque<Read> reads_;
  std::vector<uint32_t> next_nonces_;
  std::map<AccountId, NonceAllocator> allocators_;
  /// That of the first wallet that was read, and the wallets that have another.
  std::optional<CurrencyCode> first_currency_;
  std::map<AccountId, CurrencyCode> other_currencies_;
  std::optional<Shuffle> shuffle_;
  /// The unused nonces of the current window.
  std::vector<Nonce> window_;
};

}  // namespace proofledger
