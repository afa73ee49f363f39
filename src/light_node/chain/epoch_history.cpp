#include "chain/epoch_history.hpp"

#include "base/assert.hpp"
#include "base/hex.hpp"
#include "chain/json_codec.hpp"

namespace proofledger {
namespace {

/// A context of 4,000 validators takes about 2 MB.
constexpr size_t cached_context_count_max = 4;

}  // namespace

PinnedCheckpoint make_pinned_checkpoint(const ChainContext& chain) {
  return {chain.membership.epoch, hash_header(chain.base_header)};
}

std::string format_pinned_checkpoint(const PinnedCheckpoint& checkpoint) {
  return fmt::format("{}:{}", checkpoint.epoch, format_hex(checkpoint.base_header_hash));
}

Result<PinnedCheckpoint> parse_pinned_checkpoint(std::string_view text) {
  if (const size_t colon_offset = text.find(':'); colon_offset != std::string_view::npos) {
    const std::optional<uint64_t> epoch = parse_decimal(text.substr(0, colon_offset));
    const auto hash = parse_fixed_hex<Hash>(text.substr(colon_offset + 1));
    if (epoch && hash) return PinnedCheckpoint{*epoch, *hash};
  }
  return make_error("checkpoint_invalid", "checkpoint is \"{:.100}\", expected EPOCH:HASH with 64 hexadecimal digits",
                    text);
}

EpochHistory::EpochHistory(std::shared_ptr<const ChainContext> genesis, std::optional<PinnedCheckpoint> checkpoint)
    : checkpoint_(checkpoint) {
  PROOFLEDGER_ASSERT(genesis->membership.epoch == 0, "genesis has epoch {}", genesis->membership.epoch);
  contexts_.emplace(0, std::move(genesis));
}

Status EpochHistory::add_handovers(std::span<const Handover> handovers) {
  for (const Handover& handover : handovers) {
    const std::scoped_lock lock(mutex_);
    if (handover.delta.epoch < handovers_.size()) continue;
    auto next = verify_handover(*contexts_.rbegin()->second, handover);
    PROOFLEDGER_RETURN_IF_ERROR(next);
    PROOFLEDGER_RETURN_IF_ERROR(check_checkpoint(**next));
    handovers_.push_back(handover);
    cache_context(std::move(*next));
  }
  return {};
}

Status EpochHistory::check_checkpoint(const ChainContext& chain) const {
  const PinnedCheckpoint actual = make_pinned_checkpoint(chain);
  if (checkpoint_ && checkpoint_->epoch == actual.epoch && *checkpoint_ != actual) {
    return make_error("checkpoint_mismatch", "the chain leads to {}, but the pinned checkpoint is {}",
                      format_pinned_checkpoint(actual), format_pinned_checkpoint(*checkpoint_));
  }
  return {};
}

Status EpochHistory::check_epoch_range(const Vote& vote) const {
  const std::scoped_lock lock(mutex_);
  // No hand-over leads to epoch 0, so add_handovers() does not compare that one.
  PROOFLEDGER_RETURN_IF_ERROR(check_checkpoint(*contexts_.at(0)));
  if (checkpoint_ && vote.epoch < checkpoint_->epoch) {
    return make_error("epoch_retired", "certificate has epoch {}, expected at least the pinned checkpoint's {}",
                      vote.epoch, checkpoint_->epoch);
  }
  if (vote.epoch > handovers_.size()) {
    return make_error("epoch_unknown", "certificate has epoch {}, but the known hand-overs lead only to epoch {}",
                      vote.epoch, handovers_.size());
  }
  if (vote.epoch == handovers_.size()) return {};
  if (const Height last_height = handovers_[vote.epoch].finality.headers.front().height;
      vote.justify_tip.height > last_height) {
    return make_error("epoch_retired", "certificate of epoch {} finalizes height {}, but that epoch ended at height {}",
                      vote.epoch, vote.justify_tip.height, last_height);
  }
  return {};
}

Status EpochHistory::verify_certificate(const QuorumCertificate& certificate) const {
  PROOFLEDGER_RETURN_IF_ERROR(check_epoch_range(certificate.vote));
  return verify_quorum_certificate(*find_chain(certificate.vote.epoch), certificate);
}

std::shared_ptr<const ChainContext> EpochHistory::get_chain() const {
  const std::scoped_lock lock(mutex_);
  return contexts_.rbegin()->second;
}

std::shared_ptr<const ChainContext> EpochHistory::find_chain(Epoch epoch) const {
  const std::scoped_lock lock(mutex_);
  if (epoch > handovers_.size()) return nullptr;
  std::shared_ptr<const ChainContext> earlier = std::prev(contexts_.upper_bound(epoch))->second;
  if (earlier->membership.epoch == epoch) return earlier;
  Membership membership = earlier->membership;
  while (membership.epoch < epoch) {
    const Status status = apply_slot_updates(membership, handovers_[membership.epoch].delta);
    PROOFLEDGER_ASSERT(status, "a verified delta is invalid: {}", status.error().message);
  }
  auto chain =
      create_epoch_context(*earlier, std::move(membership), handovers_[epoch - 1].finality.headers.front()).value();
  cache_context(chain);
  return chain;
}

void EpochHistory::cache_context(std::shared_ptr<const ChainContext> chain) const {
  if (contexts_.size() == cached_context_count_max) contexts_.erase(std::next(contexts_.begin()));
  const Epoch epoch = chain->membership.epoch;
  contexts_.emplace(epoch, std::move(chain));
}

std::vector<Handover> EpochHistory::read_handovers(Epoch first_epoch, size_t size_max) const {
  const std::scoped_lock lock(mutex_);
  std::vector<Handover> page;
  size_t size = 0;
  for (Epoch epoch = first_epoch; epoch < handovers_.size(); ++epoch) {
    size += encode(handovers_[epoch]).size();
    if (size > size_max && !page.empty()) break;
    page.push_back(handovers_[epoch]);
  }
  return page;
}

}  // namespace proofledger
