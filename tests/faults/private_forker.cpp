#include <map>
#include <set>

#include "availability/messages.hpp"
#include "faults/faults.hpp"
#include "faults/head_extender.hpp"
#include "faults/temporary_silence.hpp"

namespace proofledger {
namespace {

constexpr Duration honest_duration = 3s;
constexpr Duration fork_timeout = 1500ms;
/// Finite, because a producer that sends nothing never becomes ready.
constexpr Duration silence_duration = 5s;
constexpr size_t attestation_count_per_holder = 36'000;
constexpr size_t fork_count_max = 32;
constexpr size_t fork_block_count = 12'500;
constexpr size_t last_fork_block_count = 3000;

/// One holder at a time follows a fork, so the true chain keeps its custody and the leader its view.
class PrivateForker final : public ForwardingTransport {
 public:
  explicit PrivateForker(const FaultContext& context)
      : ForwardingTransport(context.runtime.transport),
        scheduler_(context.runtime.scheduler),
        extender_(context.chain.genesis) {
    const uint32_t holder_count = context.chain.get_member_count(NodeRole::producer);
    // A misled holder still counts its own attestation, so one more than a blocking set is misled.
    const uint32_t misled_count = holder_count + 1 - context.chain.membership.custody_policy.signer_count_min;
    for (uint32_t offset = 1; offset <= misled_count; ++offset) {
      misled_holders_.push_back(make_producer_id((context.self.index + offset) % holder_count));
    }
  }

  bool send(NodeId peer, Channel channel, SharedBytes message) override {
    if (is_silent_ && !has_ended_) return get_silent_send_result(channel);
    if (has_ended_ || channel != Channel::ordering) return ForwardingTransport::send(peer, channel, std::move(message));
    if (const auto order = decode_alternative<OrderingMessage, BlockOrder>(*message)) {
      if (!is_head_frozen_) extender_.observe_message(*message);
      set_head(order->view, order->manifest.compute_key());
      if (is_head_frozen_ || fork_tips_.contains(peer)) return true;
    } else if (auto status = decode_alternative<OrderingMessage, HolderStatus>(*message); status && status->head) {
      set_head(status->view, *status->head);
      status->head = fork_tips_.contains(peer) ? fork_tips_[peer] : head_;
      message = encode_shared<OrderingMessage>(std::move(*status));
    }
    return ForwardingTransport::send(peer, channel, std::move(message));
  }

  Status on_message(NodeId peer, Channel channel, ByteSpan message) override {
    auto list =
        channel == Channel::ordering ? decode_alternative<OrderingMessage, AttestationList>(message) : std::nullopt;
    if (!list || list->entries.empty()) return ForwardingTransport::on_message(peer, channel, message);
    const bool is_fork_attested = fork_tips_.contains(peer) && fork_tips_[peer] == list->entries.back().block;
    attestation_counts_[peer] +=
        std::erase_if(list->entries, [this](const auto& entry) { return fork_blocks_.contains(entry.block); });
    if (is_fork_attested) {
      fork_tips_.erase(peer);
      if (!is_head_frozen_) start_next_fork();
    }
    return ForwardingTransport::on_message(peer, channel, encode<OrderingMessage>(std::move(*list)));
  }

 private:
  void set_head(View view, const BlockKey& head) {
    if (std::exchange(view_, view) == 0) scheduler_.schedule(honest_duration, [this] { start_next_fork(); });
    if (!is_head_frozen_) head_ = head;
  }

  void start_next_fork() {
    fork_tips_.clear();
    const auto holder = std::ranges::find_if(
        misled_holders_, [this](NodeId misled) { return attestation_counts_[misled] < attestation_count_per_holder; });
    if (holder == misled_holders_.end() || fork_count_ == fork_count_max) return freeze_head();
    send_fork(*holder, fork_block_count);
    scheduler_.schedule(fork_timeout, [this, fork_count = fork_count_] {
      if (fork_count == fork_count_ && !is_head_frozen_) start_next_fork();
    });
  }

  /// Each final height releases attestations, so the last forks follow the last final block.
  void freeze_head() {
    is_head_frozen_ = true;
    scheduler_.schedule(fork_timeout, [this] {
      // One at a time, because the simulator takes over 20,000 messages in 10 ms for a loop.
      for (Duration delay{}; const NodeId holder : misled_holders_) {
        scheduler_.schedule(delay += 5ms, [this, holder] { send_fork(holder, last_fork_block_count); });
      }
      scheduler_.schedule(fork_timeout, [this] { is_silent_ = true; });
      scheduler_.schedule(fork_timeout + silence_duration, [this] { has_ended_ = true; });
    });
  }

  void send_fork(NodeId holder, size_t block_count) {
    BlockKey& tip = fork_tips_[holder] = head_;
    ++fork_count_;
    for (size_t index = 0; index < block_count; ++index) {
      const OrderedBlockPtr block = extender_.create_child(tip, scheduler_.get_wall_time_ms() + fork_count_, {});
      tip = block->block->get_key();
      fork_blocks_.insert(tip);
      ForwardingTransport::send(holder, Channel::ordering,
                                encode_shared<OrderingMessage>(BlockOrder{view_, block->get_manifest()}));
    }
  }

  Scheduler& scheduler_;
  HeadExtender extender_;
  std::vector<NodeId> misled_holders_;
  View view_ = 0;
  BlockKey head_;
  /// The forks that their holders have not attested in full yet.
  std::map<NodeId, BlockKey> fork_tips_;
  std::set<BlockKey> fork_blocks_;
  std::map<NodeId, size_t> attestation_counts_;
  size_t fork_count_ = 0;
  bool is_head_frozen_ = false;
  bool is_silent_ = false;
  bool has_ended_ = false;
};

}  // namespace

std::unique_ptr<Transport> create_private_forker(const FaultContext& context) {
  return std::make_unique<PrivateForker>(context);
}

}  // namespace proofledger
