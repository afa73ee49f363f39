#include "governance/change_file.hpp"

#include "availability/quorum_continuity.hpp"
#include "chain/copy_guarantee.hpp"
#include "chain/membership_json.hpp"
#include "governance/signed_file.hpp"

namespace proofledger {

BOOST_DESCRIBE_STRUCT(ChangeFile, (), (chain_id, change, offline_members, unready_members, handovers, generation))
template <>
inline constexpr size_t first_omitted_json_field<ChangeFile> = 5;

namespace {

constexpr uint32_t format_version = 1;
/// The default four holders and the replacement of one. A raised signer count cannot fall again, and four holders with
/// four signers tolerate no failure.
constexpr uint32_t development_holder_count_max = 5;

Result<ChangeDraft> verify_change(ChangeFile file, std::shared_ptr<const ChainContext> chain) {
  auto next_membership = apply_membership_delta(chain->membership, file.change.delta);
  PROOFLEDGER_RETURN_IF_ERROR(next_membership);
  PROOFLEDGER_RETURN_IF_ERROR(check_copy_guarantee(chain->membership, *next_membership));
  PROOFLEDGER_RETURN_IF_ERROR(check_quorum_continuity(chain->membership, file.change.delta));
  PROOFLEDGER_RETURN_IF_ERROR(verify_partial_signatures(
      chain->membership, hash_governance_claim(file.chain_id, file.change.delta, file.generation),
      file.change.signatures));
  return ChangeDraft{std::move(file), std::move(chain), std::move(*next_membership)};
}

}  // namespace

Status ChangeDraft::add_signature(const SigningKey& key) {
  return add_governance_signature(chain->membership, compute_digest(), key, file.change.signatures);
}

Status ChangeDraft::merge_signatures(const ChangeDraft& other) {
  return merge_change_signatures(compute_digest(), file.change.signatures, other.compute_digest(),
                                 other.file.change.signatures);
}

Result<ChangeDraft> draft_change(const EpochSource& epochs, const MembershipEdit& edit, uint64_t generation) {
  const std::shared_ptr<const ChainContext> chain = epochs.get_chain();
  auto next_membership = edit_membership(chain->membership, edit);
  PROOFLEDGER_RETURN_IF_ERROR(next_membership);
  // A chain below three copies gains them as it grows. Fewer signers than the default would also weaken its reads.
  uint32_t signer_count = select_signer_count(chain->membership, *next_membership);
  if (count_holders(*next_membership) > count_holders(chain->membership)) {
    signer_count = std::max(signer_count, make_default_custody_policy(next_membership->producers).signer_count_min);
  }
  const bool keeps_signer_count =
      edit.is_development_cluster && count_holders(*next_membership) <= development_holder_count_max;
  if (!keeps_signer_count && next_membership->custody_policy.signer_count_min < signer_count) {
    if (edit.custody_signer_count) PROOFLEDGER_RETURN_IF_ERROR(check_copy_guarantee(*next_membership));
    next_membership->custody_policy.signer_count_min = signer_count;
  }
  const MembershipDelta delta = compute_membership_delta(chain->membership, *next_membership);
  if (delta.release && delta != MembershipDelta{.epoch = delta.epoch, .release = delta.release}) {
    return make_error("edit_invalid", "the activation of a release cannot be combined with another change");
  }
  if (delta == MembershipDelta{.epoch = delta.epoch} && !edit.is_withdrawal) {
    return make_error("change_empty", "the options change nothing in the membership of epoch {}", delta.epoch);
  }
  return verify_change({.chain_id = chain->chain_id,
                        .change = {.delta = delta},
                        .handovers = encode_handovers(epochs, delta.epoch),
                        .generation = generation},
                       chain);
}

std::string format_change_file(const ChangeFile& file) {
  return format_versioned_json(format_version, write_json(file));
}

Result<ChangeDraft> parse_change_file(std::string_view text, const std::shared_ptr<const ChainContext>& genesis) {
  auto file = parse_versioned_json(format_version, text).and_then([](const boost::json::value& json) {
    return read_json<ChangeFile>(json, "change_file");
  });
  PROOFLEDGER_RETURN_IF_ERROR(file);
  const auto chain = derive_file_chain(genesis, file->chain_id, file->handovers);
  PROOFLEDGER_RETURN_IF_ERROR(chain);
  return verify_change(std::move(*file), *chain);
}

Result<ChangeDraft> load_change_files(const std::vector<std::filesystem::path>& paths,
                                      const std::shared_ptr<const ChainContext>& genesis) {
  return load_signed_files<ChangeDraft>("change file", paths,
                                        [&](const std::string& text) { return parse_change_file(text, genesis); });
}

}  // namespace proofledger
