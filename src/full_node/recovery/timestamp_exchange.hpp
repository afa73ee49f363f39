#pragma once

#include "recovery/recovery_context.hpp"

namespace proofledger {

/// Fetches the PrunedTimestamps from the archives while this holder's file ends below its pruned height, and serves
/// them on an archive. Only the pruned headers could prove a response, so it counts once enough archives have sent the
/// same one.
class TimestampExchange {
 public:
  /// `queue` is that of the HistoryPruner, which writes the same file. `archive_count` is that of the RetentionPolicy.
  TimestampExchange(const RecoveryContext& context, JobQueue& queue, uint32_t archive_count);

  void update();
  void handle_request(uint32_t sender_index, const TimestampsRequest& request);
  void handle_response(uint32_t sender_index, TimestampsResponse response);

 private:
  void request_timestamps(Height last_height);

  const RecoveryContext& context_;
  JobQueue& queue_;
  const std::filesystem::path data_directory_;
  const Hash chain_id_;
  /// The failure domains whose archives must agree: those that pruning requires, less one that lies or is down.
  const uint32_t domain_count_min_;
  /// The senders whose request is being served.
  std::set<uint32_t> served_indexes_;

  bool is_checking_ = false;
  /// The pruned height at the last check of the file.
  Height pruned_height_ = 0;
  TimePoint next_check_time_ = TimePoint::min();
  std::optional<Height> requested_height_;
  struct Vote {
    uint32_t failure_domain = 0;
    Hash response_hash;
  };
  /// The last response for `requested_height_`, by the index of its sender.
  std::map<uint32_t, Vote> votes_;
};

}  // namespace proofledger
