#pragma once

#include <deque>

#include "availability/source_selector.hpp"
#include "recovery/recovery_context.hpp"
#include "runtime/node.hpp"

namespace proofledger {

/// Fetches the pending RemoteReads of queries from the holders that claim the blocks, with failover. It prefers the own
/// failure domain.
class RemoteReadClient {
 public:
  explicit RemoteReadClient(const RecoveryContext& context);

  /// `reads` must have a pending read. Calls `on_done`, possibly at once, when the query should run again.
  void fetch_reads(RemoteReadsPtr reads, Callback on_done);
  void handle_response(uint32_t sender_index, BlockPartResponse response);
  void update();
  void add_status(NodeStatus& status) const;

 private:
  struct Fetch {
    RemoteReadsPtr reads;
    Callback on_done;
    std::deque<BlockPart> waiting_parts;
    size_t request_count = 0;
    size_t received_size = 0;
  };

  struct Request {
    std::shared_ptr<Fetch> fetch;
    BlockPart part;
    SourceSelector::Attempts attempts;

    RemoteReads::Read& get_read() const { return fetch->reads->get_reads().at(part); }
  };

  void start_requests();
  /// Asks the next holder. Returns false if none is left.
  bool send_request(uint64_t request_id, Request& request);
  /// The read is exhausted unless it has data.
  void finish_request(uint64_t request_id);

  const RecoveryContext& context_;
  SourceSelector sources_;
  /// The fetches with waiting parts, which are served round-robin.
  std::deque<std::shared_ptr<Fetch>> fetches_;
  std::map<uint64_t, Request> requests_;
  /// For each holder, the time until which it is asked last, after an invalid response.
  std::vector<TimePoint> penalty_end_times_;
  uint64_t request_count_ = 0;
  uint64_t failure_count_ = 0;
};

}  // namespace proofledger
