#pragma once

#include "client/client.hpp"
#include "wallet/nonce_set.hpp"

namespace proofledger {

/// The number of receipts that Wallet::scan_transactions() fetches at a time.
inline constexpr size_t scan_window_size = 8192;

/// An account in a final block, verified against the genesis.
struct FinalAccount {
  Height height = 0;
  Account account;
  Currency currency;
  /// The accounts at `height` have the ids below this count.
  uint32_t account_count = 0;
  /// False once governance has changed the registry, which may then have other currencies.
  bool has_genesis_registry = true;
  std::shared_ptr<const AccountProofAnswer> proof;
};

/// From a verified receipt.
struct FinalTransaction {
  Transaction transaction;
  Outcome outcome = Outcome::applied;
  Height height = 0;
};

/// The blocking operations on one account. Not thread-safe.
class Wallet {
 public:
  /// Without `key_seed`, the wallet only reads. `timeout` bounds each wait for a producer that lags.
  Wallet(Client& client, AccountId account_id, const std::optional<KeySeed>& key_seed, Duration timeout);

  Client& get_client() const { return client_; }
  AccountId get_id() const { return account_id_; }
  Duration get_timeout() const { return timeout_; }

  /// Returns the account at or above every height that this object has seen. It may omit any nonce but `first_nonce`.
  Result<FinalAccount> prove_account(Nonce first_nonce = 0);
  /// The same, at or above the proofs of two producers, so that one cannot pass off an old state as the current one.
  Result<FinalAccount> prove_current_account();
  /// Return the used and the unused nonces within `bounds`, at or above every height that this object has seen.
  Result<NonceSet> prove_used_nonces(NonceRange bounds);
  Result<NonceSet> prove_unused_nonces(NonceRange bounds);
  void observe_final_height(Height height) { observed_height_ = std::max(observed_height_, height); }
  /// Fails with "wrong_key" unless `account` accepts the wallet's key.
  Status check_key(const Account& account) const;

  /// Accepts no answer without a receipt if a proof shows that `nonce` is used.
  Result<LookupAnswer> look_up_nonce(Nonce nonce);
  /// Returns the transaction that consumed each of `nonces`. The caller has a proof that they are used.
  Result<std::vector<FinalTransaction>> fetch_transactions(std::span<const Nonce> nonces);
  /// Calls `visit` once for each transaction that consumed any of `nonces`, which must all be used, in order.
  Status scan_transactions(const NonceSet& nonces, const std::function<void(const FinalTransaction&)>& visit);
  /// Calls `visit` for each entry of the statement of a final, inclusive range. The entries are claims that add up.
  Status scan_statement(Height first_height, Height last_height, const std::function<void(const OutcomeEntry&)>& visit,
                        std::optional<uint32_t> producer_index = {});

  /// Completes and signs `transactions`, which have their nonces and operations, and returns their results in order.
  Result<std::vector<SubmissionResult>> send_batch(std::vector<Transaction> transactions);
  /// Sends `operation` with an unused nonce, and moves to another only on a verified receipt of another transaction.
  /// An equal governance change of another call counts as this one, since a change can execute only once. After an
  /// error, the operation may still execute.
  Result<SubmissionResult> send_new_operation(const Operation& operation);
  /// Returns a final height at which the account has `new_key`.
  Result<Height> rotate_key(const PublicKey& new_key);
  /// Returns once all of `nonces` are used in a final block, with the count of those that it cancelled.
  Result<uint64_t> cancel_nonces(NonceRange nonces);

 private:
  /// Calls `attempt` until it returns true or an error. Fails with "timeout", and names `subject`.
  Status retry_until_timeout(std::string_view subject, const std::function<Result<bool>()>& attempt) const;

  Client& client_;
  AccountId account_id_;
  std::optional<SigningKey> key_;
  Duration timeout_;
  /// Only its codes and decimal counts are used, which never change.
  Registry registry_;
  Height observed_height_ = 0;
};

}  // namespace proofledger
