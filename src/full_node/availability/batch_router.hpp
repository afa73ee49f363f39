#pragma once

#include "availability/peer_table.hpp"

namespace proofledger {

/// Decides how a lane's batches reach the holders: a large one crosses to each other failure domain once, and a holder
/// there relays it. A holder that had to fetch such a batch asks for direct copies. See
/// journal/decisions/ordering/batch-relays.md.
class BatchRouter {
 public:
  struct Relay {
    uint32_t holder_index = 0;
    /// The other holders of its failure domain that it serves.
    std::vector<uint8_t> recipient_indexes;
  };
  /// Each connected holder occurs once.
  struct Routes {
    std::vector<uint32_t> direct_indexes;
    std::vector<Relay> relays;
  };

  /// `relayed_weight_min` is the lowest weight of a batch that is relayed.
  BatchRouter(const HolderContext& context, uint32_t relayed_weight_min)
      : context_(context), relayed_weight_min_(relayed_weight_min) {}

  /// The leader always gets a direct copy, so a relay cannot delay the ordering of a batch.
  void set_leader(uint32_t leader_index) { leader_index_ = leader_index; }
  Routes select_routes(const HashedBatch& batch);
  /// Returns those of `recipient_indexes` to which this holder relays a batch from `sender_index`.
  std::vector<uint32_t> select_recipients(uint32_t sender_index, const HashedBatch& batch,
                                          std::span<const uint8_t> recipient_indexes) const;
  /// Call it for a batch that only a fetch delivered.
  void request_direct_batches(const HashedBatch& batch);
  void handle_direct_request(uint32_t sender_index);

 private:
  /// Returns nothing for a vacant slot.
  std::optional<uint32_t> find_failure_domain(uint32_t holder_index) const;
  bool is_relayed(const HashedBatch& batch) const;
  bool needs_direct_copy(uint32_t holder_index) const;

  const HolderContext& context_;
  uint32_t relayed_weight_min_;
  std::optional<uint32_t> leader_index_;
  /// By holder index: until when it gets direct copies, and from when this holder may ask it for them again.
  std::vector<TimePoint> direct_end_times_{producer_count_max, TimePoint::min()};
  std::vector<TimePoint> next_request_times_{producer_count_max, TimePoint::min()};
  /// By holder index: until when it is no relay.
  std::vector<TimePoint> exclusion_end_times_{producer_count_max, TimePoint::min()};
};

}  // namespace proofledger
