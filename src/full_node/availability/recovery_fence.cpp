#include "availability/recovery_fence.hpp"

#include "chain/release_quorum.hpp"

namespace proofledger {
namespace {

constexpr FileFormat recovery_format{{'P', 'L', 'R', 'E', 'C', 'O', 'V', 'R'}, 1};
constexpr Duration confirmation_timeout = 3s;
/// A valid recovery fails to verify until a damaged hand-over of this holder is repaired.
constexpr Duration verify_retry_delay = 10s;

RecoveryId get_recovery_id(const SignedRecovery& signed_recovery) {
  return {signed_recovery.recovery.lock.vote.epoch, signed_recovery.recovery.view_floor};
}

}  // namespace

RecoveryFence::RecoveryFence(Dependencies dependencies)
    : dependencies_(std::move(dependencies)),
      context_(dependencies_.context),
      verify_queue_(context_.runtime.scheduler.create_job_queue("recovery-check", 1)),
      file_(context_, dependencies_.path, recovery_format),
      links_(producer_count_max),
      is_verifying_(producer_count_max) {
  const std::optional<SignedRecovery> recovery = file_.read_value();
  // If the hand-overs to its epoch are lost, the chain may continue in an earlier one, whose recoveries have lower ids.
  if (recovery && get_recovery_id(*recovery).epoch <= context_.get_epoch()) set_latest_recovery(*recovery);
  confirmed_id_ = latest_id_;
}

void RecoveryFence::set_latest_recovery(const SignedRecovery& recovery) {
  latest_id_ = get_recovery_id(recovery);
  recovery_message_ = encode_shared<OrderingMessage>(recovery);
}

void RecoveryFence::adopt_recovery(const SignedRecovery& recovery) {
  if (get_recovery_id(recovery) <= latest_id_) return;
  set_latest_recovery(recovery);
  confirmation_deadline_ = context_.get_time() + confirmation_timeout;
  file_.write_value(recovery, [] {});
  dependencies_.on_adopted();
  update_links();
}

void RecoveryFence::handle_connect(uint32_t peer_index) {
  links_[peer_index] = {.initial_id = latest_id_};
  send_updates(peer_index);
}

void RecoveryFence::handle_status(uint32_t peer_index, const RecoveryStatus& status) {
  links_[peer_index].received_status = status;
  update_links();
}

void RecoveryFence::handle_recovery(uint32_t peer_index, SignedRecovery recovery) {
  links_[peer_index].received_recovery = std::make_shared<const SignedRecovery>(std::move(recovery));
  verify_recovery(peer_index);
}

void RecoveryFence::update_links() {
  for (uint32_t index = 0; index < context_.peers.get_count(); ++index) {
    send_updates(index);
    verify_recovery(index);
  }
  check_confirmation();
}

void RecoveryFence::send_updates(uint32_t peer_index) {
  if (!context_.peers.is_connected(peer_index)) return;
  Link& link = links_[peer_index];
  const RecoveryStatus status{link.initial_id, latest_id_, link.received_status.latest_id};
  if (status != link.sent_status &&
      context_.peers.send(peer_index, Channel::ordering, encode_shared<OrderingMessage>(status))) {
    link.sent_status = status;
  }
  if (link.sent_recovery_id != latest_id_ && context_.peers.send(peer_index, Channel::ordering, recovery_message_)) {
    link.sent_recovery_id = latest_id_;
  }
}

void RecoveryFence::verify_recovery(uint32_t peer_index) {
  const std::shared_ptr<const SignedRecovery> recovery = links_[peer_index].received_recovery;
  if (!recovery || is_verifying_[peer_index] || !context_.peers.is_connected(peer_index)) return;
  const RecoveryId id = get_recovery_id(*recovery);
  if (id <= latest_id_ || id.epoch > context_.get_epoch()) return;
  is_verifying_[peer_index] = true;
  run_job(
      verify_queue_,
      [&epochs = dependencies_.epochs, recovery, id] {
        const std::shared_ptr<const ChainContext> chain = epochs.find_chain(id.epoch);
        return chain && verify_signed_recovery(*chain, *recovery);
      },
      [this, peer_index, recovery, id](bool is_valid) {
        if (is_valid) {
          is_verifying_[peer_index] = false;
          return adopt_recovery(*recovery);
        }
        context_.runtime.scheduler.schedule(verify_retry_delay,
                                            [this, peer_index] { is_verifying_[peer_index] = false; });
        context_.runtime.logger.warn("cannot verify the recovery of epoch {} and view floor {} from {}", id.epoch,
                                     id.view_floor, format_node_id(make_producer_id(peer_index)));
      });
}

void RecoveryFence::check_confirmation() {
  if (is_confirmed() || needs_restart_) return;
  // Both counts include this holder.
  size_t eligible_count = 1;
  size_t confirming_count = 1;
  for (uint32_t index = 0; index < context_.peers.get_count(); ++index) {
    const RecoveryStatus& status = links_[index].received_status;
    if (index == context_.self_index || !context_.chain->is_member(make_producer_id(index))) continue;
    if (status.initial_id > confirmed_id_) continue;
    ++eligible_count;
    // Without the acknowledgement, the status may have waited in a socket while this process was suspended.
    if (status.latest_id == latest_id_ && status.acknowledged_id == latest_id_) ++confirming_count;
  }
  const size_t release_count = compute_release_count(context_.chain->membership);
  const bool is_missed = confirming_count < release_count;
  if (is_missed && eligible_count >= release_count && context_.get_time() < confirmation_deadline_) return;
  if (is_missed && dependencies_.may_hold_submissions()) {
    needs_restart_ = true;
    context_.runtime.logger.warn(
        "this holder missed the recovery with view floor {}: restarting to drop its submissions",
        latest_id_.view_floor);
    return;
  }
  confirmed_id_ = latest_id_;
  dependencies_.on_confirmed(is_missed);
}

}  // namespace proofledger
