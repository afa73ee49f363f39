#include "governance/local_membership.hpp"

#include "chain/copy_guarantee.hpp"
#include "deployment/added_nodes.hpp"
#include "deployment/launcher.hpp"
#include "deployment/port_range.hpp"
#include "deployment/release_installation.hpp"
#include "governance/change_review.hpp"
#include "net/host.hpp"
#include "net/site_profile.hpp"

namespace proofledger {
namespace {

uint32_t choose_failure_domain(const Membership& membership, const HostPlan& host) {
  if (host.failure_domain >= 0) return static_cast<uint32_t>(host.failure_domain);
  std::vector<size_t> holder_counts(count_default_failure_domains(count_holders(membership) + 1));
  for (const ProducerMember& holder : membership.producers) {
    if (!holder.is_vacant() && holder.failure_domain < holder_counts.size()) ++holder_counts.at(holder.failure_domain);
  }
  return static_cast<uint32_t>(std::ranges::min_element(holder_counts) - holder_counts.begin());
}

uint32_t choose_aggregator_domain(const Membership& membership, const HostPlan& host) {
  if (host.failure_domain >= 0) return static_cast<uint32_t>(host.failure_domain);
  return get_failure_domain_site(find_vacant_slot(membership, NodeRole::aggregator).index);
}

/// A review counts a new holder as offline, because its key or address may be wrong. add_node() generates both, and
/// starts the holder before it submits the change.
bool has_release_quorum_with_new_holders(const ChangeDraft& draft) {
  const auto& offline_members = draft.file.offline_members;
  if (!offline_members) return false;
  const std::vector<ReviewWarning> warnings =
      list_membership_warnings(draft.next_membership, {offline_members->begin(), offline_members->end()});
  return std::ranges::count(warnings, "release_lost", &ReviewWarning::code) == 0;
}

Status check_local_warnings(const ChangeDraft& draft, std::vector<std::string> accepted_warnings) {
  if (has_release_quorum_with_new_holders(draft)) accepted_warnings.emplace_back("release_lost");
  return check_halt_warnings_accepted(draft, accepted_warnings);
}

/// Fails with "not_ready" if only `unready_holders`, which `draft` lists as offline, cause the unaccepted warnings.
Status check_draft(ChangeDraft draft, const std::vector<std::string>& accepted_warnings,
                   const std::set<std::string>& unready_holders) {
  Status status = check_local_warnings(draft, accepted_warnings);
  if (status || unready_holders.empty()) return status;
  std::erase_if(*draft.file.offline_members, [&](const std::string& name) { return unready_holders.contains(name); });
  if (!check_local_warnings(draft, accepted_warnings)) return status;
  return make_error("not_ready",
                    "the change needs holders that run, but are catching up or restoring their history: {}. Repeat it "
                    "once they are ready; until then it has the warning {}",
                    fmt::join(unready_holders, ", "), status.error().code);
}

Result<ChangeDraft> sign_edit(const LocalGovernance& governance, MembershipEdit edit) {
  edit.is_development_cluster = true;
  auto draft = draft_current_change(governance.wallet.get_client(), edit);
  PROOFLEDGER_RETURN_IF_ERROR(draft);
  std::set<std::string> unready_holders;
  // Without an answer, the draft has the warning offline_members_unknown.
  if (const auto urls = governance.cluster.list_reachable_urls(NodeRole::producer); !urls.empty()) {
    unready_holders = record_offline_members(*draft, urls).value_or(unready_holders);
  }
  PROOFLEDGER_RETURN_IF_ERROR(check_draft(*draft, governance.accepted_warnings, unready_holders));
  for (const KeySeed& seed : governance.governance_keys)
    PROOFLEDGER_RETURN_IF_ERROR(draft->add_signature(SigningKey(seed)));
  PROOFLEDGER_RETURN_IF_ERROR(draft->verify_signatures());
  return draft;
}

Result<LocalChange> apply_change(Wallet& wallet, const ChangeDraft& draft, NodeId node) {
  return submit_change(wallet, draft).map([&](const Receipt& receipt) {
    return LocalChange{node, draft.next_membership.epoch, receipt.proof.finality.headers.front().height};
  });
}

}  // namespace

Result<LocalChange> LocalGovernance::add_node(const NodeAddition& addition) const {
  const auto role = parse_member_role(addition.role);
  PROOFLEDGER_RETURN_IF_ERROR(role);
  const auto host = cluster.find_host(addition.host_name);
  PROOFLEDGER_RETURN_IF_ERROR(host);
  const auto ports = addition.base_port ? PortReservation{.base_port = *addition.base_port} : reserve_port_range(2);
  PROOFLEDGER_RETURN_IF_ERROR(ports);
  const bool has_address = *role != NodeRole::validator || addition.is_relay;
  NodePlan node{.host = *host,
                .is_archive = addition.role == "archive",
                .http_port = ports->base_port,
                .peer_port = static_cast<uint16_t>(has_address ? ports->base_port + 1 : 0)};

  MemberRequest request{addition.role, node.get_advertised_address(), addition.failure_domain};
  if (*role == NodeRole::producer && !request.failure_domain) {
    request.failure_domain = choose_failure_domain(wallet.get_client().get_epochs().get_chain()->membership, *host);
  }
  if (*role == NodeRole::aggregator && !request.failure_domain) {
    request.failure_domain = choose_aggregator_domain(wallet.get_client().get_epochs().get_chain()->membership, *host);
  }
  KeySeed seed;
  get_native_random_source().fill_bytes(seed.bytes);
  const auto draft = create_member_file(request, seed).and_then([&](const MemberFile& file) {
    return sign_edit(*this, {.additions = {file}, .default_stake = addition.stake});
  });
  PROOFLEDGER_RETURN_IF_ERROR(draft);
  node.id = find_vacant_slot(draft->chain->membership, *role);

  PROOFLEDGER_RETURN_IF_ERROR(install_cluster_releases(cluster, node.id, draft->chain->membership.release));
  PROOFLEDGER_RETURN_IF_ERROR(retire_node(cluster, node.id));
  PROOFLEDGER_RETURN_IF_ERROR(register_node(cluster, node, seed));
  PROOFLEDGER_RETURN_IF_ERROR(start_new_node(cluster, node, report_progress));
  auto change = apply_change(wallet, *draft, node.id);
  PROOFLEDGER_RETURN_IF_ERROR(change);
  PROOFLEDGER_RETURN_IF_ERROR(wait_until_node_ready(cluster, node, report_progress));
  return change;
}

Result<LocalChange> LocalGovernance::remove_node(const std::string& reference) const {
  const auto draft = sign_edit(*this, {.removals = {reference}});
  PROOFLEDGER_RETURN_IF_ERROR(draft);
  auto change = apply_change(wallet, *draft, resolve_member(draft->chain->membership, reference).value());
  PROOFLEDGER_RETURN_IF_ERROR(change);
  PROOFLEDGER_RETURN_IF_ERROR(retire_node(cluster, change->node));
  return change;
}

}  // namespace proofledger
