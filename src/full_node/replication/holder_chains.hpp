#pragma once

#include <deque>
#include <map>

#include "availability/peer_table.hpp"
#include "replication/messages.hpp"
#include "storage/header_store.hpp"

namespace proofledger {

/// What a replica knows of the chains that its holders have released, from their claims on the current links. A
/// finality certificate alone shows neither that a block is released nor that no restore has lost it.
class HolderChains {
 public:
  HolderChains(const HolderContext& context, const HeaderStore& store);

  /// Call it when the link opens or closes: the holder may have restarted with any disk.
  void reset_holder(uint32_t index);
  void add_claim(uint32_t index, const ReleasedHeader& claim);
  /// Compares the holders' chains with the stored one. Call it periodically.
  void compare_chains();

  /// Returns true if the holder has released a block on this link, which a restored one does only after the recovery.
  bool has_claim(uint32_t index) const { return holders_[index].released_height.has_value(); }
  /// Returns the highest height that the holder has released, unless its chain conflicts with the stored one.
  std::optional<Height> find_released_height(uint32_t index) const;
  /// Returns the highest height that more holders have released than can be faulty.
  std::optional<Height> find_released_height() const;
  /// Returns true if more holders have released `header` than can be faulty. Otherwise asks those that may have.
  bool confirm_header(const BlockHeader& header);
  /// Returns true if a read quorum has released a later height than `height`, has not pruned it, and names no hash.
  bool is_header_unnamed(Height height) const;
  /// Returns true if the holder has released every header that was stored when its link opened, and contradicts no
  /// later one. Only such a holder can show that the stored chain is current.
  bool shares_chain(uint32_t index) const;
  /// Returns the lowest stored height for which a read quorum has released another header, or has pruned it.
  std::optional<Height> find_conflict_height() const;
  size_t get_faulty_count_max() const;

 private:
  struct Holder {
    /// Tells a job's result from one for an earlier link.
    uint64_t link_number = 0;
    std::optional<Height> released_height;
    /// The last ones that have arrived.
    std::deque<ReleasedHeader> claims;
    /// When each height was last requested.
    std::map<Height, TimePoint> request_times;
    /// The last stored height when the link opened.
    Height required_height = 0;
    /// Both chains have the same header at this height.
    Height common_height = 0;
    /// The lowest height at which they are known to differ.
    std::optional<Height> conflict_height;
  };
  struct Comparison {
    uint32_t index = 0;
    uint64_t link_number = 0;
    ReleasedHeader claim;
    /// Nothing if the stored header is unreadable.
    std::optional<bool> is_equal;
  };

  /// Requests the hash if it is unknown.
  std::optional<Hash> find_claimed_hash(uint32_t index, Height height);
  /// Returns nothing if no comparison would tell more.
  std::optional<Height> select_height_to_compare(uint32_t index) const;
  void record_comparison(const Comparison& comparison);

  const HolderContext& context_;
  const HeaderStore& store_;
  JobQueue& queue_;
  std::vector<Holder> holders_{producer_count_max};
  bool is_comparing_ = false;
};

}  // namespace proofledger
