#include "chain/outcome.hpp"

#include "base/hex.hpp"
#include "crypto/merkle.hpp"

namespace proofledger {
namespace {

constexpr HashDomain outcome_domain("proofledger outcome");

MerkleMultiproof make_multiproof(const OutcomeProof& proof, std::span<const Hash> leaves) {
  return {.leaf_count = proof.finality.headers.front().outcome_count,
          .indexes = proof.indexes,
          .leaves = leaves,
          .siblings = proof.siblings};
}

}  // namespace

const char* get_outcome_name(Outcome outcome) {
  constexpr std::array names{"applied",
                             "insufficient_funds",
                             "unknown_recipient",
                             "currency_mismatch",
                             "not_registrar",
                             "unknown_currency",
                             "account_limit_reached",
                             "sender_frozen",
                             "recipient_frozen",
                             "unknown_account",
                             "wrong_cosigner_key",
                             "not_issuer",
                             "supply_limit_reached",
                             "not_compliance_authority",
                             "unchanged",
                             "aborted",
                             "cancelled",
                             "cosigner_id_used",
                             "import_required",
                             "format_not_accepted",
                             "reservation_limit_reached",
                             "unknown_reservation",
                             "not_resolver",
                             "reservation_captured",
                             "reservation_voided",
                             "reservation_expired",
                             "not_recovery_account",
                             "recovery_not_requested",
                             "recovery_delay_pending",
                             "hot_key_limit_reached"};
  static_assert(names.size() == static_cast<size_t>(get_last_enumerator(Outcome{})) + 1);
  return names.at(static_cast<size_t>(outcome));
}

std::vector<Hash> hash_outcome_records(std::span<const OutcomeRecord> records) {
  // A leaf is the record's encoding, padded with zeros to one block.
  constexpr size_t record_size = 57;
  constexpr std::array<uint8_t, hash_block_size - record_size> padding{};
  Writer writer(records.size() * hash_block_size);
  for (const OutcomeRecord& record : records) {
    writer.write(record);
    writer.write(padding);
  }
  std::vector<Hash> leaves(records.size());
  hash_contiguous(outcome_domain, writer.get_bytes(), leaves);
  return leaves;
}

Status verify_outcome_inclusion(const OutcomeProof& proof) {
  if (proof.finality.headers.empty()) return make_error("header_count_invalid", "outcome proof has no header");
  const BlockHeader& header = proof.finality.headers.front();
  if (compute_multiproof_root(make_multiproof(proof, hash_outcome_records(proof.records))) != header.outcome_root) {
    return make_error("outcome_proof_invalid", "{} records with {} siblings do not prove outcome_root {} at height {}",
                      proof.records.size(), proof.siblings.size(), format_hex(header.outcome_root), header.height);
  }
  return {};
}

OutcomeProof extract_outcome_proof(const OutcomeProof& proof, size_t record_offset) {
  auto siblings = extract_single_proof(make_multiproof(proof, hash_outcome_records(proof.records)), record_offset);
  return {.indexes = {proof.indexes[record_offset]},
          .records = {proof.records[record_offset]},
          .siblings = std::move(siblings),
          .finality = proof.finality};
}

}  // namespace proofledger
