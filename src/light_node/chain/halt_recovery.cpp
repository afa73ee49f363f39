#include "chain/halt_recovery.hpp"

#include <algorithm>

#include "base/hex.hpp"

namespace proofledger {
namespace {

constexpr uint64_t starts_generation_bit = uint64_t{1} << 63;

/// Calls `visit` with each encoded field of `block`.
template <typename Block, typename Visitor>
void visit_encoded_fields(Block& block, bool is_extended, const Visitor& visit) {
  constexpr size_t unextended_field_count = 6;
  boost::pfr::for_each_field(block, [&](auto& field, size_t index) {
    if (is_extended || index < unextended_field_count) visit(field);
  });
}

/// Calls `visit` with each field of `state` but the last, and with `flags` instead of `has_record`.
template <typename State, typename Flags, typename Visitor>
void visit_unconditional_fields(State& state, Flags& flags, const Visitor& visit) {
  boost::pfr::for_each_field(state, [&](auto& field) {
    const void* const address = &field;
    if (address == &state.has_record) {
      visit(flags);
    } else if (address != &state.custody_generation_min) {
      visit(field);
    }
  });
}

Hash hash_survey(const ChainContext& chain, const Survey& survey) {
  return hash_values(HashDomain("proofledger survey"), chain.chain_id, survey);
}

Hash hash_report(const ChainContext& chain, const StateReport& report) {
  return hash_values(HashDomain("proofledger state report"), chain.chain_id, chain.membership.epoch, report);
}

bool is_oversized(const QuorumCertificate& certificate) {
  return certificate.aggregate.signers.bits.size() > member_count_max / 8;
}

bool is_valid_inventory(const HolderInventory& inventory, NodeRole role) {
  if (role != NodeRole::producer) return encode(inventory) == encode(HolderInventory());
  return inventory.stored_blocks.blocks.size() <= stored_block_count_max &&
         inventory.replicas.chains.size() <= replica_count_max &&
         !(inventory.finality_certificate && is_oversized(*inventory.finality_certificate));
}

bool is_oversized(const ConsensusState& state) {
  return is_oversized(state.highest_certificate) ||
         (state.previous_certificate && is_oversized(*state.previous_certificate)) ||
         state.locked_block.links.size() > locked_link_count_max;
}

}  // namespace

void HaltRecovery::encode_to(Writer& writer) const {
  writer.write(starts_generation ? view_floor | starts_generation_bit : view_floor);
  writer.write(lock);
  writer.write(process_ids);
  writer.write(locked_block);
}

void HaltRecovery::decode_from(Reader& reader) {
  reader.read(view_floor);
  starts_generation = (view_floor & starts_generation_bit) != 0;
  view_floor &= ~starts_generation_bit;
  reader.read(lock);
  reader.read(process_ids);
  reader.read(locked_block);
}

void StoredBlockList::encode_to(Writer& writer) const {
  writer.write(static_cast<uint8_t>((is_complete ? 1 : 0) | (is_extended ? 2 : 0) | (kept_account_count != 0 ? 4 : 0)));
  writer.write(static_cast<uint32_t>(blocks.size()));
  for (const StoredBlock& block : blocks) {
    visit_encoded_fields(block, is_extended, [&](const auto& field) { writer.write(field); });
  }
  writer.write(account_count);
  if (kept_account_count != 0) writer.write(kept_account_count);
}

void StoredBlockList::decode_from(Reader& reader) {
  const auto flags = reader.read<uint8_t>();
  *this = {.is_complete = (flags & 1) != 0, .is_extended = (flags & 2) != 0};
  const auto block_count = reader.read<uint32_t>();
  while (blocks.size() < block_count && !reader.has_failed()) {
    visit_encoded_fields(blocks.emplace_back(), is_extended, [&](auto& field) { reader.read(field); });
  }
  reader.read(account_count);
  if ((flags & 4) != 0) reader.read(kept_account_count);
  if (flags >> 2 != (kept_account_count != 0 ? 1 : 0)) reader.fail("the flags of a list of stored blocks are invalid");
}

void ConsensusState::encode_to(Writer& writer) const {
  const auto flags = static_cast<uint8_t>((has_record ? 1 : 0) | (custody_generation_min != 0 ? 2 : 0));
  visit_unconditional_fields(*this, flags, [&](const auto& field) { writer.write(field); });
  if (custody_generation_min != 0) writer.write(custody_generation_min);
}

void ConsensusState::decode_from(Reader& reader) {
  uint8_t flags = 0;
  visit_unconditional_fields(*this, flags, [&](auto& field) { reader.read(field); });
  has_record = (flags & 1) != 0;
  custody_generation_min = (flags & 2) != 0 ? reader.read<uint64_t>() : 0;
  if (flags >> 1 != (custody_generation_min != 0 ? 1 : 0)) reader.fail("the flags of a consensus state are invalid");
}

Hash hash_halt_recovery(const Hash& chain_id, const HaltRecovery& recovery) {
  return hash_values(HashDomain("proofledger halt recovery"), chain_id, recovery);
}

Status validate_halt_recovery(const ChainContext& chain, const HaltRecovery& recovery) {
  const auto& [view_floor, lock, process_ids, locked_block, starts_generation] = recovery;
  if (view_floor <= lock.vote.rank.view || view_floor > view_floor_max) {
    return make_error("recovery_invalid", "view_floor is {}, expected above the lock's view {} and at most {}",
                      view_floor, lock.vote.rank.view, view_floor_max);
  }
  if (process_ids.size() > chain.membership.validators.size() ||
      std::ranges::adjacent_find(process_ids, std::greater_equal()) != process_ids.end()) {
    return make_error("recovery_invalid", "process_ids has {} entries, expected at most {} in strictly ascending order",
                      process_ids.size(), chain.membership.validators.size());
  }
  if (locked_block.key.height < get_commit_tip(lock.vote).height || locked_block.key.height > lock.vote.tip.height ||
      locked_block.links.size() > locked_link_count_max) {
    return make_error("recovery_invalid",
                      "locked_block has height {} and {} links, expected a height from {} to {} and at most {} links",
                      locked_block.key.height, locked_block.links.size(), get_commit_tip(lock.vote).height,
                      lock.vote.tip.height, locked_link_count_max);
  }
  return verify_quorum_certificate(chain, lock);
}

Status verify_signed_recovery(const ChainContext& chain, const SignedRecovery& signed_recovery) {
  const auto& [recovery, signatures] = signed_recovery;
  PROOFLEDGER_RETURN_IF_ERROR(
      verify_governance_claim(chain.membership, hash_halt_recovery(chain.chain_id, recovery), signatures));
  return validate_halt_recovery(chain, recovery);
}

SignedSurvey sign_survey(const ChainContext& chain, const SigningKey& key, uint64_t sequence, const Hash& nonce,
                         const std::optional<Hash>& import_tip) {
  const Survey survey{chain.membership.epoch, key.get_public_key(), sequence, nonce, import_tip};
  return {survey, key.sign(hash_survey(chain, survey).bytes)};
}

Status check_survey_signer(const ChainContext& chain, const PublicKey& signer) {
  const std::optional<NodeId> member = chain.find_member(signer);
  const bool is_holder = member && member->role == NodeRole::producer;
  if (!is_holder && std::ranges::count(chain.membership.governance_keys, signer) == 0) {
    return make_error("survey_unauthorized", "public key {} is neither a governance key nor a holder's key of epoch {}",
                      format_hex(signer), chain.membership.epoch);
  }
  return {};
}

Status verify_survey(const ChainContext& chain, const SignedSurvey& signed_survey) {
  const auto& [survey, signature] = signed_survey;
  PROOFLEDGER_RETURN_IF_ERROR(check_survey_signer(chain, survey.signer));
  if (!verify_signature(survey.signer, hash_survey(chain, survey).bytes, signature)) {
    return make_error("survey_unauthorized", "the signature of key {} does not verify", format_hex(survey.signer));
  }
  return {};
}

SignedReport sign_report(const ChainContext& chain, const SigningKey& identity_key, StateReport report) {
  const Signature signature = identity_key.sign(hash_report(chain, report).bytes);
  return {std::move(report), signature};
}

Status verify_report(const ChainContext& chain, const SignedReport& signed_report) {
  const auto& [report, signature] = signed_report;
  if ((report.node.role != NodeRole::producer && report.node.role != NodeRole::validator) ||
      !chain.is_member(report.node) || is_oversized(report.state) ||
      !is_valid_inventory(report.state.holder, report.node.role) ||
      !verify_signature(chain.get_identity_key(report.node), hash_report(chain, report).bytes, signature)) {
    return make_error("report_invalid", "the report of {} is oversized, or not signed by that holder or validator",
                      format_node_id(report.node));
  }
  return {};
}

}  // namespace proofledger
