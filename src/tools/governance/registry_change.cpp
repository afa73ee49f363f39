#include "governance/registry_change.hpp"

#include "api/registry_json.hpp"
#include "governance/signed_file.hpp"

namespace proofledger {

BOOST_DESCRIBE_STRUCT(RegistryChangeFile, (), (chain_id, registry_change, handovers, generation))
template <>
inline constexpr size_t first_omitted_json_field<RegistryChangeFile> = 3;

namespace {

constexpr uint32_t format_version = 1;

/// A role for an account that does not exist yet would go to whoever is given that id.
Status check_accounts(Client& client, std::span<const RoleAssignment> assignments, bool is_grant,
                      uint32_t account_count) {
  for (const RoleAssignment& assignment : assignments) {
    if (!is_grant && assignment == payment_suspension) continue;
    const auto& [role, account_id, currency] = assignment;
    if (account_id >= account_count) return make_error("unknown_account", "wallet {} does not exist", account_id);
    if (role != Role::registrar) continue;
    const Result<AccountProofAnswer> answer = client.prove_account(account_id);
    PROOFLEDGER_RETURN_IF_ERROR(answer);
    if (answer->proof.account.is_registrar == is_grant) {
      return make_error("registry_delta_invalid", "wallet {} is {} a registrar", account_id,
                        is_grant ? "already" : "not");
    }
  }
  return {};
}

Status check_resumption(const Membership& membership, const Registry& registry) {
  if (!registry.are_payments_suspended()) return make_error("registry_delta_invalid", "payments are not suspended");
  if (membership.release > initial_release) return {};
  return make_error(
      "release_invalid",
      "epoch {} names release {}, in which anybody can submit the governance changes of lost blocks again "
      "once payments resume. Activate release {} first",
      membership.epoch, format_release(membership.release), format_release(get_own_release()));
}

}  // namespace

Result<RegistryDraft> parse_registry_change_file(std::string_view text,
                                                 const std::shared_ptr<const ChainContext>& genesis) {
  const Result<boost::json::value> json = parse_versioned_json(format_version, text);
  PROOFLEDGER_RETURN_IF_ERROR(json);
  const auto file = read_json<RegistryChangeFile>(*json, "change_file");
  PROOFLEDGER_RETURN_IF_ERROR(file);
  PROOFLEDGER_RETURN_IF_ERROR(check_size_limits(file->registry_change));
  return derive_file_chain(genesis, file->chain_id, file->handovers).and_then([&](const auto& chain) {
    RegistryDraft draft{*file, chain};
    return verify_partial_signatures(chain->membership, draft.compute_digest(), file->registry_change.signatures)
        .map([&] { return draft; });
  });
}

Status RegistryDraft::add_signature(const SigningKey& key) {
  return add_governance_signature(chain->membership, compute_digest(), key, file.registry_change.signatures);
}

Status RegistryDraft::merge_signatures(const RegistryDraft& other) {
  return merge_change_signatures(compute_digest(), file.registry_change.signatures, other.compute_digest(),
                                 other.file.registry_change.signatures);
}

Result<RegistryDraft> draft_registry_change(Client& client, RegistryDelta delta) {
  if (delta == RegistryDelta()) return make_error("change_empty", "the options change nothing in the registry");
  for (std::vector<RoleAssignment>* assignments : {&delta.grants, &delta.revocations}) {
    std::ranges::sort(*assignments);
    assignments->erase(std::ranges::unique(*assignments).begin(), assignments->end());
  }
  PROOFLEDGER_RETURN_IF_ERROR(check_size_limits(ChangeRegistry{.delta = delta}));
  const Result<RegistryAnswer> answer = client.prove_registry();
  PROOFLEDGER_RETURN_IF_ERROR(answer);
  const std::shared_ptr<const ChainContext> chain = client.get_epochs().get_chain();
  delta.epoch = chain->membership.epoch;
  delta.sequence = answer->proof.registry.sequence;
  if (std::ranges::binary_search(delta.revocations, payment_suspension)) {
    PROOFLEDGER_RETURN_IF_ERROR(check_resumption(chain->membership, answer->proof.registry));
  }
  PROOFLEDGER_RETURN_IF_ERROR(check_registry_delta(answer->proof.registry, delta));
  PROOFLEDGER_RETURN_IF_ERROR(check_accounts(client, delta.grants, /*is_grant=*/true, answer->proof.account_count));
  PROOFLEDGER_RETURN_IF_ERROR(
      check_accounts(client, delta.revocations, /*is_grant=*/false, answer->proof.account_count));
  return RegistryDraft{{chain->chain_id,
                        {.delta = delta},
                        encode_handovers(client.get_epochs(), delta.epoch),
                        get_governance_generation(chain->membership, answer->proof.registry)},
                       chain};
}

std::string format_change_file(const RegistryChangeFile& file) {
  return format_versioned_json(format_version, write_json(file));
}

Result<RegistryDraft> load_registry_change_files(const std::vector<std::filesystem::path>& paths,
                                                 const std::shared_ptr<const ChainContext>& genesis) {
  return load_signed_files<RegistryDraft>(
      "change file", paths, [&](const std::string& text) { return parse_registry_change_file(text, genesis); });
}

Result<SubmissionResult> submit_registry_change(Wallet& wallet, const RegistryDraft& draft) {
  const ChangeRegistry& change = draft.file.registry_change;
  PROOFLEDGER_RETURN_IF_ERROR(
      verify_governance_claim(draft.chain->membership, draft.compute_digest(), change.signatures));
  Result<SubmissionResult> result = wallet.send_new_operation(change);
  if (result || result.error().code != "not_authorized") return result;
  return make_error("change_stale",
                    "epoch {} or generation {} has ended, or a change of sequence {}, perhaps this one, has executed; "
                    "see \"registry show\"",
                    change.delta.epoch, draft.file.generation, change.delta.sequence);
}

}  // namespace proofledger
