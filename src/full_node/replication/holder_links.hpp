#pragma once

#include "availability/peer_table.hpp"
#include "base/time_range.hpp"
#include "replication/messages.hpp"

namespace proofledger {

/// Opens a replica's links to all holders, and measures them.
class HolderLinks {
 public:
  /// An empty `token` is for a development cluster.
  HolderLinks(const HolderContext& context, std::string token);

  /// Dials the holders of the context's epoch.
  void connect_holders() const;
  void handle_connect(uint32_t index);
  void handle_probe_response(uint32_t index, const DelayProbe& probe);

  /// Links are numbered from 1, in the order in which they open.
  uint64_t get_link_number(uint32_t index) const { return links_[index].number; }
  uint64_t get_last_link_number() const { return link_count_; }
  /// Returns the shorter of the last two samples, so that one queued probe does not count. 0 before the first.
  Duration get_round_trip(uint32_t index) const { return std::ranges::min(links_[index].round_trips); }
  /// Returns the median over the live holders.
  Duration get_median_round_trip() const;
  /// See IngressHost for these two.
  std::optional<TimeRange> find_clock_range() const;
  uint64_t get_median_time_ms() const;
  std::vector<uint32_t> list_live_holders() const;

 private:
  struct Link {
    uint64_t number = 0;
    std::array<Duration, 2> round_trips{};
  };

  SharedBytes encode_probe() const;
  /// Returns the sorted wall clocks in the statuses of the live holders, unless too few are live for a median.
  std::vector<uint64_t> list_wall_times_ms() const;

  const HolderContext& context_;
  const std::string token_;
  std::vector<Link> links_{producer_count_max};
  uint64_t link_count_ = 0;
};

}  // namespace proofledger
