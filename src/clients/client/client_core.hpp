#pragma once

#include "client/chain_guard.hpp"
#include "client/epoch_follower.hpp"
#include "client/query_dispatcher.hpp"
#include "client/submission_tracker.hpp"
#include "client/survival_checker.hpp"

namespace proofledger {

/// The client as a state machine on a Runtime, so that it also runs in the simulator. All calls and handlers are on
/// the protocol thread. Applications use Client instead.
class ClientCore final : public TransportHandler {
 public:
  /// Starts the timers and dials the producers. The owner then passes the core to Transport::start(). `chain`, the
  /// context of epoch 0, must outlive it.
  ClientCore(Runtime runtime, const ChainContext& chain, ClientSettings settings);
  ClientCore(const ClientCore&) = delete;
  ClientCore& operator=(const ClientCore&) = delete;

  /// Fails with "client_overloaded", and accepts none of the submissions, if they would exceed in_flight_count_max.
  Status submit(std::span<const Submission> submissions, ResultHandler on_results);
  /// See QueryDispatcher::record_received_size().
  void record_received_size(uint64_t total_size) { queries_.record_received_size(total_size); }
  void start_query(Query query, std::optional<uint32_t> producer_index, AnswerHandler on_answer);
  size_t get_producer_count() const { return pool_.get_indexes().size(); }
  std::vector<uint32_t> list_candidates() const { return pool_.list_candidates(); }
  /// See Client::choose_expiry_height(). Returns nothing until ready producers have reported their heights.
  std::optional<Height> choose_expiry_height(Duration validity) const;

  const ChainGuard& get_chain_guard() const { return guard_; }
  size_t get_in_flight_count() const { return submissions_.get_in_flight_count(); }
  ClientStatistics get_statistics() const;
  /// The result may be used from any thread.
  const EpochSource& get_epochs() const { return epochs_; }

  /// Takes the error with which a peer has closed its connection.
  void handle_peer_error(NodeId peer, const Error& error);
  void on_connected(NodeId peer) override;
  void on_disconnected(NodeId peer) override;
  Status on_message(NodeId peer, Channel channel, ByteSpan message) override;

 private:
  /// Takes a response whose epochs are known.
  Status check_response(uint32_t producer_index, ClientResponse response, size_t encoded_size);
  Status handle_response(uint32_t producer_index, ClientResponse response);
  /// Penalizes the producer if `status` shows a fault of it, and returns that fault.
  Status record_status(uint32_t producer_index, Status status);
  void apply_guard_state();
  void handle_tick();

  const ClientSettings settings_;
  ClientStatistics statistics_;
  EpochHistory epochs_;
  ProducerPool pool_;
  ChainGuard guard_;
  FinalityVerifier verifier_;
  QueryDispatcher queries_;
  SubmissionTracker submissions_;
  SurvivalChecker survival_;
  EpochFollower follower_;
  /// The indexes of those that could not decode a request since the last "version_mismatch".
  std::set<uint32_t> outdated_producers_;
};

/// Fails with "client_overloaded" if `in_flight_count` exceeds settings.in_flight_count_max.
Status check_in_flight_count(const ClientSettings& settings, size_t in_flight_count);

}  // namespace proofledger
