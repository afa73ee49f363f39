#pragma once

#include "recovery/recovery_context.hpp"

namespace proofledger {

/// Fetches the PrunedTimestamps while this holder's file ends below its pruned height, or while it lacks
/// a header or rules version that dates need. Serves them to other holders. Only the missing headers could prove a
/// response, so it counts once enough sources have sent the same one.
class TimestampExchange {
 public:
  /// `queue` is that of the HistoryPruner, which writes the same file. `archive_count` is that of the RetentionPolicy.
  TimestampExchange(const RecoveryContext& context, JobQueue& queue, uint32_t archive_count);

  void update();
  void handle_request(uint32_t sender_index, const TimestampsRequest& request);
  void handle_response(uint32_t sender_index, TimestampsResponse response);

 private:
  struct Fetch {
    /// Pruned heights are fetched from archives. Lost ones may remain only in the files of pruning producers.
    enum class Cause : uint8_t { pruning, loss };

    Height last_height = 0;
    Cause cause = Cause::pruning;

    bool operator==(const Fetch&) const = default;
  };

  std::set<uint32_t> list_sources(const Fetch& fetch) const;
  void request_timestamps(Fetch fetch);

  const RecoveryContext& context_;
  JobQueue& queue_;
  const std::filesystem::path data_directory_;
  const Hash chain_id_;
  /// The failure domains whose sources must agree: those that pruning requires, less one that lies or is down.
  const uint32_t domain_count_min_;
  /// The senders whose request is being served.
  std::set<uint32_t> served_indexes_;

  bool is_checking_ = false;
  /// The pruned height at the last check of the file.
  Height pruned_height_ = 0;
  /// Whether the outcome index had a gap, and whether dates were unavailable, at the last check.
  bool had_gap_ = false;
  bool had_loss_ = false;
  TimePoint next_check_time_ = TimePoint::min();
  std::optional<Fetch> fetch_;
  struct Vote {
    uint32_t failure_domain = 0;
    Hash response_hash;
  };
  /// The last response for `fetch_`, by the index of its sender.
  std::map<uint32_t, Vote> votes_;
};

}  // namespace proofledger
