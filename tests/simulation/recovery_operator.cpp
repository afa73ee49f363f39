#include "simulation/recovery_operator.hpp"

namespace proofledger {
namespace {

constexpr NodeId operator_id{NodeRole::client, 1000};

/// Returns the block of `key` from the first holder that has it, or null.
OrderedBlockPtr find_stored_block(SimulatedCluster& cluster, const BlockKey& key) {
  for (ClusterMember& member : cluster.get_members()) {
    if (member.get_id().role != NodeRole::producer) continue;
    if (OrderedBlockPtr ordered = member.read_durable_block(key)) return ordered;
  }
  return nullptr;
}

}  // namespace

bool has_uncertain_payment(SimulatedCluster& cluster, const RecoveryDraft& draft) {
  if (!draft.generation) return false;
  const GenerationStart& start = draft.generation->start;
  return std::ranges::any_of(draft.reports, [&](const SignedReport& signed_report) {
    return std::ranges::any_of(signed_report.report.state.holder.stored_blocks.blocks, [&](const StoredBlock& block) {
      if (block.parent != start.kept_tip) return false;
      const OrderedBlockPtr ordered = find_stored_block(cluster, compute_child_key(block.parent, block.link));
      return ordered && ordered->block->descriptor.certified_account_count > start.generation.first_retired_account;
    });
  });
}

RecoveryOperator::RecoveryOperator(SimulatedCluster& cluster)
    : cluster_(cluster),
      epochs_(cluster.get_plan().get_epoch(0).chain),
      host_(cluster.get_simulator().add_host(operator_id)) {
  host_.start([this](Runtime& runtime) { return std::make_unique<RecoveryClient>(runtime, epochs_); });
}

RecoveryDraft RecoveryOperator::create_draft(DraftRequest request) {
  const EpochPlan& plan = cluster_.get_plan();
  const ChainContext& chain = plan.get_last_chain();
  request.key_seed = plan.get_key_seed(chain.get_identity_key(make_producer_id(chain.leader_candidates.front())));
  std::optional<uint32_t>& count = request.generation_choices.placeholder_count;
  count = count.value_or(placeholder_count);
  request.generation_choices.allows_payments = allows_payments;
  std::optional<Result<RecoveryDraft>> result;
  host_.get_node<RecoveryClient>().start_draft(std::move(request),
                                               [&](Result<RecoveryDraft> draft) { result = std::move(draft); });
  cluster_.wait_until("the recovery is drafted", [&] { return result.has_value(); });
  auto draft = result->and_then([&](const RecoveryDraft& unsigned_draft) {
    return parse_recovery_file(format_recovery_file(unsigned_draft), plan.get_epoch(0).chain);
  });
  PROOFLEDGER_CHECK(draft, "cannot draft a recovery: {}", draft.error().message);
  sign_again(*draft);
  return std::move(*draft);
}

void RecoveryOperator::sign_again(RecoveryDraft& draft) const {
  draft.signed_recovery.signatures.clear();
  if (draft.generation) draft.generation->signatures.clear();
  for (uint32_t index = 0; index < draft.chain->membership.governance_threshold; ++index) {
    const Status status = draft.add_signature(cluster_.get_plan().get_governance_key(draft.chain->membership, index));
    PROOFLEDGER_CHECK(status, "cannot sign the recovery: {}", status.error().message);
  }
}

Status RecoveryOperator::apply_draft(const RecoveryDraft& draft) {
  std::optional<Status> result;
  host_.get_node<RecoveryClient>().start_application(draft, 20s, [&](Status status) { result = std::move(status); });
  cluster_.wait_until("the holders have answered the recovery", [&] { return result.has_value(); });
  return *result;
}

void RecoveryOperator::apply_unless_resumed(const RecoveryDraft& draft) {
  const Status status = apply_draft(draft);
  const bool has_resumed = draft.generation && cluster_.get_finalized_height() > draft.get_kept_height();
  PROOFLEDGER_CHECK(status || (has_resumed && status.error().code == "recovery_outdated"),
                    "cannot apply the recovery: {}", status.error().message);
}

void RecoveryOperator::resume_payments() {
  const EpochPlan& plan = cluster_.get_plan();
  const Registry& registry = cluster_.get_checker().get_ledger().get_model().get_registry();
  const uint64_t generation = registry.get_generation();
  ChangeRegistry change{
      .delta = {.epoch = plan.get_last_epoch(), .sequence = registry.sequence, .revocations = {payment_suspension}}};
  change.signatures = plan.sign_claim(hash_governance_claim(plan.get_last_chain().chain_id, change.delta, generation));
  const Submission& submission = cluster_.get_workload().submit_registry_change(change, generation);
  cluster_.wait_until("payments resume", [&] { return submission.record.has_value(); });
}

std::vector<std::string> RecoveryOperator::list_warnings(const RecoveryDraft& draft) const {
  const RecoveryReview review = review_recovery(draft, host_.get_runtime().scheduler.get_wall_time_ms());
  std::vector<std::string> codes;
  std::ranges::transform(review.warnings, std::back_inserter(codes), &ReviewWarning::code);
  return codes;
}

void RecoveryOperator::recover_if_halted() {
  const RecoveryDraft draft =
      create_draft({.accepted_warnings = {"not_halted", "witnesses_missing", "blocks_conflict"}});
  std::vector<std::string> warnings = list_warnings(draft);
  // Leader changes leave forks on the disks. The checkers fail if the kept one replaces a final block.
  std::erase(warnings, "blocks_conflict");
  if (std::ranges::count(warnings, "not_halted") != 0) return;
  PROOFLEDGER_CHECK(warnings.empty() || warnings == std::vector<std::string>{"witnesses_missing"},
                    "the recovery has the warnings {}\n{}", fmt::join(warnings, ", "), cluster_.format_status());
  apply_unless_resumed(draft);
}

}  // namespace proofledger
