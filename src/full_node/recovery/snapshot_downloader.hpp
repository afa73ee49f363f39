#pragma once

#include "crypto/merkle.hpp"
#include "recovery/id_download.hpp"
#include "recovery/recovery_context.hpp"

namespace proofledger {

/// Fails with "snapshot_invalid" unless `info` describes the state of the final `header`.
Status check_snapshot_info(const SnapshotInfo& info, const BlockHeader& header, const Genesis& genesis);

/// Downloads one snapshot at a time from one holder into the snapshot directory. It resumes after lost chunks, bounds
/// the file's size, and leaves the check of the state root to the loader unless the file is large.
class SnapshotDownloader {
 public:
  struct Request {
    uint32_t peer_index = 0;
    /// The final header of the snapshot's height.
    BlockHeader header;
    /// The download fails after this time without a chunk, or after as long as it has run, up to a minute.
    Duration chunk_timeout{};
    /// The earlier downloads that exceeded get_size_max().
    uint32_t oversized_download_count = 0;
    /// Fails with "snapshot_invalid" only if the holder sent what no honest one does.
    std::function<void(const Status&)> on_done;

    /// Limits the accounts, without their ids. One takes 64 bytes, and more only for signers and gaps among its nonces.
    /// Nothing declares their size, so the allowance for them starts at 64 MiB and grows eightfold with each download
    /// that exceeds it, until any valid state fits.
    uint64_t get_size_max(uint32_t account_count) const;
  };

  /// At the rate of the last few seconds.
  struct Forecast {
    Duration remaining_duration{};
    Duration total_duration{};
  };

  explicit SnapshotDownloader(const RecoveryContext& context);

  /// The previous download must have reported its result, and no other snapshot writer may be open.
  void start_download(Request request);
  /// Ends a download that timed out, lost its peer or was overtaken by replay.
  void update();
  /// Ends the running download with `status`, which must be an error.
  void cancel_download(Status status) { finish_download(std::move(status)); }
  void handle_progress(uint32_t sender_index, const SnapshotProgress& progress);
  void handle_chunk(uint32_t sender_index, SnapshotChunk chunk);
  void handle_unavailable(uint32_t sender_index, const SnapshotUnavailable& message);

  /// Returns null unless a download is running.
  const Request* get_request() const { return download_ ? &download_->request : nullptr; }
  /// Returns nothing until the running download has measured its rate.
  std::optional<Forecast> get_forecast() const { return download_ ? download_->forecast : std::nullopt; }
  uint64_t get_received_size_total() const { return received_size_total_; }

 private:
  struct Download {
    Request request;
    uint64_t transfer_id = 0;
    TimePoint start_time;
    /// When the last chunk was written.
    TimePoint progress_time = start_time;
    TimePoint request_time;
    uint64_t received_chunk_count = 0;
    uint64_t written_chunk_count = 0;
    uint64_t received_size = 0;
    uint64_t received_account_size = 0;
    uint32_t resend_count = 0;
    /// The start of the current measurement of the rate, and the result of write_chunk() at that time.
    std::optional<std::pair<TimePoint, uint64_t>> rate_sample;
    std::optional<Forecast> forecast;

    // Used only by jobs of queue_.
    std::unique_ptr<SnapshotWriter> writer;
    std::optional<IdDownload> ids;
    uint32_t account_count = 0;
    size_t missing_account_count = 0;
    /// Its ids or its limit exceed the initial allowance, so it is verified before it is loaded.
    bool is_large = false;
    MerkleFrontier account_tree;
    bool has_failed = false;

    uint64_t get_missing_size() const;
  };

  /// Returns true if no chunk has arrived for `duration_min`, and for as long as the download had run before.
  bool has_waited(Duration duration_min) const;
  void update_forecast(uint64_t missing_size) const;
  bool is_current(uint32_t sender_index, uint64_t transfer_id) const;
  void request_chunks() const;
  Status check_chunk(const SnapshotChunk& chunk) const;
  /// Blocking.
  Status open_writer(Download& download, const SnapshotInfo& info) const;
  /// Blocking.
  static Status write_accounts(Download& download, const SnapshotChunk& chunk);
  /// Returns the weighted size of the missing accounts and ids, which is 0 once the snapshot is complete. Blocking.
  Result<uint64_t> write_chunk(Download& download, const SnapshotChunk& chunk) const;
  void finish_download(Status status);

  const RecoveryContext& context_;
  JobQueue& queue_;
  std::shared_ptr<Download> download_;
  uint64_t received_size_total_ = 0;
};

}  // namespace proofledger
