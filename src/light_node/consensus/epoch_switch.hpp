#pragma once

#include <map>
#include <set>

#include "consensus/consensus_context.hpp"
#include "consensus/recovery_exchange.hpp"
#include "membership/epoch_tracker.hpp"

namespace proofledger {

/// Runs the consensus engine of one epoch at a time, and replaces it after a hand-over.
///
/// The engine gets a Runtime of its own. In it, only the peers that run the same epoch are connected, so no consensus
/// message needs an epoch and none is judged by another membership. The links themselves outlive the engine. Before it
/// is replaced, the engine gets no more messages or timer events, and its jobs complete.
class EpochSwitch final : public Node, private Scheduler {
 public:
  struct Dependencies {
    Runtime runtime;
    HandoverStore& store;
    const HeaderStore& headers;
    NodeRole role;
    const SigningKey& identity_key;
    /// Creates the engine of an epoch, and destroys the previous one.
    std::function<ConsensusEngine&(const Runtime&, const EpochStart&)> create_engine;
    /// The result of find_first_process_epoch() in the previous release's process, if this node is its first successor.
    std::optional<Epoch> first_process_epoch;
    /// See EpochTracker for these two.
    std::function<bool(const BlockKey&)> is_on_chain;
    std::function<void(const FinalityProof&)> on_handover_refuted;
  };

  /// Reads the store, with blocking I/O. The owner then calls start_engine() once.
  explicit EpochSwitch(Dependencies dependencies);

  void start_engine();
  /// See RecoveryExchange.
  bool is_named(const GenerationStart& start) const { return recovery_ && recovery_->is_named(start); }

  void on_connected(NodeId peer) override;
  void on_disconnected(NodeId peer) override;
  /// Takes Channel::membership from any peer, and passes the other channels to the engine.
  Status on_message(NodeId peer, Channel channel, ByteSpan message) override;

  /// Counters continue across epochs.
  NodeStatus get_status() const override;
  bool is_slot_outdated() const override { return tracker_.is_slot_outdated(); }
  /// Returns the epoch after the engine's, if it has begun and no process of this node has signed in or after it. The
  /// node must have stopped.
  std::optional<Epoch> find_first_process_epoch() const;
  EpochTracker& get_tracker() { return tracker_; }

 private:
  class CountingQueue final : public JobQueue {
   public:
    CountingQueue(EpochSwitch& owner, JobQueue& queue) : owner_(owner), queue_(queue) {}
    void submit(Callback work, Callback on_done) override;

   private:
    EpochSwitch& owner_;
    JobQueue& queue_;
  };

  class EngineTransport final : public Transport {
   public:
    explicit EngineTransport(EpochSwitch& owner) : owner_(owner), inner_(owner.dependencies_.runtime.transport) {}
    void start(TransportHandler& handler) override { inner_.start(handler); }
    void connect(NodeId peer) override;
    void disconnect(NodeId peer) override;
    bool send(NodeId peer, Channel channel, SharedBytes message) override;
    size_t get_queued_size(NodeId peer, Channel channel) const override {
      return inner_.get_queued_size(peer, channel);
    }

   private:
    EpochSwitch& owner_;
    Transport& inner_;
  };

  TimePoint get_time() const override { return dependencies_.runtime.scheduler.get_time(); }
  uint64_t get_wall_time_ms() const override { return dependencies_.runtime.scheduler.get_wall_time_ms(); }
  void schedule(Duration delay, Callback callback) override;
  JobQueue& create_job_queue(std::string_view name, unsigned thread_count) override;

  QuorumCertificate find_highest_certificate() const;
  bool is_trusted_peer(NodeId peer) const;
  bool is_header_linked(const BlockHeader& header) const;
  void add_handovers(std::span<const Handover> handovers);
  void replace_engine_when_idle();
  void connect_to_engine(NodeId peer);
  Status handle_halt_message(NodeId peer, const HaltMessage& message);

  Dependencies dependencies_;
  /// Of the latest epoch, which the engine may not run yet.
  EpochStart epoch_start_;
  EpochTracker tracker_;
  EngineTransport transport_{*this};
  ConsensusEngine* engine_ = nullptr;
  /// Replaced together with the engine.
  std::optional<RecoveryExchange> recovery_;
  /// The engine waits for its replacement.
  bool is_stopping_ = false;
  /// Rises with each engine, which cancels the timers of the previous one.
  uint64_t generation_ = 0;
  size_t job_count_ = 0;
  /// By name. Each engine reuses those of the previous one.
  std::map<std::string, CountingQueue, std::less<>> queues_;
  /// The counters of the previous engines.
  std::map<std::string, uint64_t> past_totals_;
  std::set<NodeId> dialled_peers_;
  /// The peers that the engine knows as connected.
  std::set<NodeId> engine_peers_;
};

}  // namespace proofledger
