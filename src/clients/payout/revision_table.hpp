#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "payout/match_table.hpp"
#include "payout/reference_revision.hpp"

namespace proofledger {

/// Matches a row with a payment whose reference it may revise. It omits a payment with the row's own reference, which
/// MatchRule::similar covers.
class RevisionTable final : public MatchTable {
 public:
  /// Must precede all other calls. `reference_text` is that of `transfer`, or empty if the row has none.
  void add_row(const Transfer& transfer, std::string_view reference_text);
  size_t get_entry_count() const { return entries_.size(); }

  bool may_match_any_row(const Fingerprint& fingerprint) const override;
  bool may_match_open_row(const Fingerprint& fingerprint) const override;
  void match_transfer(const PaidTransfer& paid) override;
  bool is_fully_matched() const override { return unlinked_count_ == entries_.size(); }
  std::vector<Match> take_matches() && override;

 private:
  struct Row {
    ClientReference reference;
    AccountId recipient = 0;
    bool is_reference_shared = false;
    /// A payment to the row's recipient has matched it, or has its reference.
    bool is_closed = false;
  };

  struct Entry {
    EarlierReference earlier;
    uint32_t row_index = 0;
    uint32_t next_entry = 0;
    uint32_t repetition_count = 0;
  };

  /// Returns false if no later payment can match the entry.
  bool match_entry(uint32_t entry_index, const PaidTransfer& paid, const ReferenceStem& stem);

  std::vector<Row> rows_;
  std::vector<Entry> entries_;
  size_t unlinked_count_ = 0;
  /// By reference.
  boost::unordered_flat_map<std::array<uint64_t, 2>, uint32_t> first_row_indexes_;
  /// A linked list of entries for each fingerprint of a stem, with the recipient unless another one may match.
  boost::unordered_flat_map<uint64_t, uint32_t> first_entries_;
  std::vector<Match> matches_;
  /// By entry index and paid reference: a payment to another recipient, or none if several transactions have it.
  std::map<std::pair<uint32_t, ClientReference>, std::optional<PaidTransfer>> tentative_matches_;
};

}  // namespace proofledger
