#pragma once

// The final outcomes of one wallet or of the whole ledger, in order, each with a verified receipt.

#include "client/transient_error.hpp"
#include "stream/outcome_cursor.hpp"

namespace proofledger {

struct WalletEffect {
  AccountId account_id = 0;
  Currency currency;
  int64_t change = 0;
  /// After the outcome.
  Amount balance = 0;
};

struct StreamedOutcome {
  SubmissionResult receipt;
  /// Resumes after this outcome.
  OutcomeCursor cursor;
  /// Set in the stream of a wallet.
  std::optional<WalletEffect> effect;
};

/// Reads in rounds, each up to a block that was current when it began. Not thread-safe.
class OutcomeStream {
 public:
  /// How long a caller that is_current() waits before it reads again.
  static constexpr Duration poll_interval = 100ms;

  /// Without `account_id`, the headers' outcome counts prove that nothing is omitted. With it, two producers must
  /// list the same outcomes, which must lead from one proven balance to the next. Without `cursor`, the stream
  /// starts after the current block.
  static Result<std::unique_ptr<OutcomeStream>> open(Client& client, std::optional<AccountId> account_id,
                                                     const std::optional<OutcomeCursor>& cursor);
  virtual ~OutcomeStream() = default;

  /// Returns the next outcomes, which may be none. After an error, the stream is where it was.
  Result<std::vector<StreamedOutcome>> read_page();
  /// Returns true if the last page ended a round.
  bool is_current() const { return is_current_; }
  /// Resumes after all that read_page() has returned.
  const OutcomeCursor& get_cursor() const { return cursor_; }
  /// Has the currency of every applied outcome that was returned.
  const Registry& get_registry() const { return registry_; }

 protected:
  struct Page {
    /// Their cursors are unset.
    std::vector<StreamedOutcome> outcomes;
    bool ends_round = false;
  };

  explicit OutcomeStream(Client& client) : client_(client) {}

  Client& get_client() const { return client_; }
  /// Lowers query.entry_count_max to what the link has recently carried within one attempt.
  Result<OutcomesAnswer> fetch_receipts(OutcomesQuery query);
  /// Returns the current header, which ends the round.
  virtual Result<BlockHeader> start_round() = 0;
  /// `start` is that of the round for its first page. A call after an error must read the same page again.
  virtual Result<Page> fetch_page(const OutcomePosition& start, Height last_height) = 0;
  /// Moves past the page of the last fetch_page().
  virtual void accept_page() = 0;

 private:
  static constexpr uint32_t initial_receipt_count = 32;

  Status load_currencies(std::span<const StreamedOutcome> outcomes);

  Client& client_;
  OutcomeCursor cursor_;
  Registry registry_;
  std::optional<BlockHeader> round_end_;
  bool is_current_ = false;
  uint32_t receipt_count_max_ = initial_receipt_count;
};

}  // namespace proofledger
