#include "producer/generation_guard.hpp"

#include <ranges>

#include "chain/copy_guarantee.hpp"
#include "ledger/generation_rules.hpp"

namespace proofledger {
namespace {

constexpr FileFormat generation_format{{'P', 'L', 'G', 'E', 'N', 'E', 'R', 'A'}, 1};

bool affects_accounts_from(const ExecutedBlock& executed, const BlockDescriptor& parent, AccountId first_account) {
  if (const BlockDescriptor& descriptor = executed.block->descriptor;
      descriptor.rules_version >= RulesVersion::version_4) {
    return descriptor.certified_account_count > std::max(first_account, parent.certified_account_count);
  }
  const auto& transactions = executed.block->transactions;
  for (size_t index = 0; index < transactions.size(); ++index) {
    if (executed.results.results[index] == ExecutionResult(Outcome::applied) &&
        find_first_target(transactions[index], first_account) != UINT32_MAX) {
      return true;
    }
  }
  return false;
}

}  // namespace

GenerationGuard::GenerationGuard(Dependencies dependencies)
    : dependencies_(std::move(dependencies)),
      context_(dependencies_.context),
      tree_(dependencies_.tree),
      file_(context_, dependencies_.path, generation_format),
      operation_(file_.read_value()),
      synced_number_(operation_ ? operation_->start.generation.number : 0) {}

bool GenerationGuard::is_new_start(const StartGeneration& operation) const {
  const uint64_t highest_number =
      std::max(get_finalized_number(), operation_ ? operation_->start.generation.number : 0);
  return operation.start.generation.number > highest_number &&
         verify_generation_start(context_.chain->chain_id, context_.chain->membership, operation);
}

void GenerationGuard::adopt_start(const StartGeneration& operation) {
  if (!is_new_start(operation)) return;
  const GenerationStart& start = operation.start;
  const uint64_t number = start.generation.number;
  context_.runtime.logger.warn(
      "governance has declared generation {}: blocks above height {} may be lost, and those up to {} are kept", number,
      start.generation.lock_height, start.kept_tip.height);
  operation_ = operation;
  checked_key_.reset();
  file_.write_value(operation, [this, number] {
    synced_number_ = number;
    context_.request_update();
  });
  context_.peers.broadcast(Channel::ordering, encode_shared<OrderingMessage>(operation));
  context_.request_update();
}

void GenerationGuard::add_peer_start(uint32_t peer_index, const StartGeneration& operation, bool fits) {
  if (!is_new_start(operation)) return;
  const uint64_t number = peer_numbers_[peer_index] = operation.start.generation.number;
  const auto sender_count = std::ranges::count(peer_numbers_ | std::views::values, number);
  if (fits || std::cmp_greater_equal(3 * sender_count, count_holders(context_.chain->membership))) {
    adopt_start(operation);
  }
}

void GenerationGuard::send_pending_start(uint32_t peer_index) const {
  if (!is_pending()) return;
  context_.peers.send(peer_index, Channel::ordering, encode_shared<OrderingMessage>(*operation_));
}

uint64_t GenerationGuard::get_finalized_number() const {
  return dependencies_.pipeline.get_executor().get_finalized_registry().get_generation();
}

uint64_t GenerationGuard::get_durable_number() const {
  return std::max(synced_number_, get_finalized_number());
}

bool GenerationGuard::is_pending() const {
  return operation_ && operation_->start.generation.number > get_finalized_number();
}

GenerationGuard::KeptState GenerationGuard::get_kept_state() const {
  if (!is_pending() || tree_.is_on_chain(get_kept_tip())) return KeptState::settled;
  const auto [state, key] = tree_.find_linkage(get_kept_tip());
  if (state == Linkage::State::linked) {
    // A lock does not suffice: a lying leader can assemble its proof from custody that precedes the loss.
    return key.height < dependencies_.find_committed_height() ? KeptState::settled : KeptState::omitted;
  }
  return key.height <= tree_.get_final_height() ? KeptState::settled : KeptState::unlinked;
}

std::optional<BlockKey> GenerationGuard::find_missing_manifest() const {
  if (!is_pending()) return std::nullopt;
  const auto [state, key] = tree_.find_linkage(get_kept_tip());
  return state == Linkage::State::incomplete ? std::optional(key) : std::nullopt;
}

Height GenerationGuard::get_kept_height() const {
  return is_pending() && tree_.is_on_chain(get_kept_tip()) ? get_kept_tip().height : 0;
}

// A quorum certificate orders a block before any conflicting one is final, so the signers of a committed block's
// transactions knew no other owner of an id. Custody, and so a lock proof, has no such bound.
std::pair<Height, bool> GenerationGuard::check_retired_accounts() const {
  const GenerationStart& start = operation_->start;
  if (start.generation.retired_account_count == 0) return {UINT64_MAX, false};
  const Pipeline& pipeline = dependencies_.pipeline;
  Height height = std::max({std::min(start.trusted_height, get_kept_height()), dependencies_.find_committed_height(),
                            pipeline.get_finalized_height()});
  if (checked_key_ && tree_.is_on_chain(*checked_key_)) height = std::max(height, checked_key_->height);
  for (; height < pipeline.get_executed_height(); ++height) {
    const TailBlock& block = pipeline.get_block(height + 1);
    if (!tree_.is_on_chain(block.get_key())) break;
    const BlockDescriptor* parent = dependencies_.find_descriptor(height);
    if (parent == nullptr) break;
    if (affects_accounts_from(*block.executed, *parent, start.generation.first_retired_account)) return {height, true};
    checked_key_ = block.get_key();
  }
  return {height, false};
}

// Validators that the recovery does not name keep their records, and may be locked on any block that has had custody.
Height GenerationGuard::find_parent_height_max() const {
  const Height height = std::max(dependencies_.find_locked_height(), dependencies_.custody.get_available_height());
  const auto [checked_height, is_next_refused] = check_retired_accounts();
  return std::max(get_kept_height(), is_next_refused ? std::min(height, checked_height) : height);
}

std::optional<Height> GenerationGuard::find_start_height() const {
  const Pipeline& pipeline = dependencies_.pipeline;
  const uint64_t number = operation_->start.generation.number;
  if (pipeline.get_executor().get_executed_registry().get_generation() < number) return std::nullopt;
  for (Height height = pipeline.get_finalized_height() + 1; height <= pipeline.get_executed_height(); ++height) {
    const TailBlock& block = pipeline.get_block(height);
    const GenerationStart* start = block.executed->generation_start;
    if (start == nullptr || start->generation.number < number) continue;
    return tree_.is_on_chain(block.get_key()) ? std::optional(height) : std::nullopt;
  }
  return std::nullopt;
}

void GenerationGuard::report_kept_start(Height height) const {
  const uint64_t number = operation_->start.generation.number;
  if (std::exchange(reported_number_, number) == number) return;
  context_.runtime.logger.error(
      "generation {} cannot start, because the kept block at height {} starts generation {}; draft the recovery again "
      "with a --view-floor above that",
      number, height, dependencies_.pipeline.get_block(height).executed->generation_start->generation.number);
}

Height GenerationGuard::find_accepted_height() const {
  if (!is_pending()) return UINT64_MAX;
  const Height checked_height = check_retired_accounts().first;
  const std::optional<Height> start_height = find_start_height();
  if (start_height && *start_height <= get_kept_height()) {
    report_kept_start(*start_height);
    return std::min(*start_height - 1, checked_height);
  }
  return std::min(find_candidate_height(),
                  start_height && *start_height - 1 <= checked_height ? UINT64_MAX : checked_height);
}

Height GenerationGuard::find_candidate_height() const {
  if (!is_pending()) return UINT64_MAX;
  if (get_kept_state() != KeptState::settled) return dependencies_.find_committed_height();
  const Height parent_height_max = find_parent_height_max();
  const std::optional<Height> start_height = find_start_height();
  return start_height && *start_height <= parent_height_max + 1 ? UINT64_MAX : parent_height_max;
}

void GenerationGuard::select_tip() {
  if (get_kept_state() == KeptState::omitted) tree_.select_tip(get_kept_tip());
  const Height height = find_candidate_height();
  if (height >= tree_.get_tip().height) return;
  // The start itself is accepted only once it has executed.
  const BlockTree::Entry* entry = tree_.find_entry(tree_.get_key(height + 1));
  const StartGeneration* operation =
      entry != nullptr && entry->data
          ? find_generation_operation(entry->manifest.descriptor, entry->data->block->transactions)
          : nullptr;
  if (operation == nullptr || *operation != *operation_) tree_.select_tip(tree_.get_key(height));
}

BatchPtr GenerationGuard::seal_start_batch() const {
  if (allows_transactions() || get_kept_state() != KeptState::settled ||
      tree_.get_tip().height > find_parent_height_max()) {
    return nullptr;
  }
  const Hash& chain_id = context_.chain->chain_id;
  return seal_batch(chain_id, context_.key,
                    {.producer_index = context_.self_index, .incarnation = context_.runtime.random.draw_uint64()},
                    {make_generation_transaction(*operation_, chain_id, context_.key)});
}

}  // namespace proofledger
