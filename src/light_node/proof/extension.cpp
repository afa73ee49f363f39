#include "base/hex.hpp"
#include "chain/release_quorum.hpp"
#include "proof/proof.hpp"

namespace proofledger {
namespace {

Status check_headers(const ChainContext& chain, const BlockHeader& parent, std::span<const BlockHeader> headers) {
  if (headers.empty() || headers.size() > extension_header_count_max) {
    return make_error("header_count_invalid", "extension has {} headers, expected 1 to {}", headers.size(),
                      extension_header_count_max);
  }
  const BlockHeader* previous = &parent;
  for (const BlockHeader& header : headers) {
    PROOFLEDGER_RETURN_IF_ERROR(verify_header_parent(*previous, header));
    if (header.epoch != chain.membership.epoch || previous->next_membership_hash != chain.membership_hash) {
      return make_error("epoch_mismatch", "height {} has epoch {} and membership {}, expected {} and {}", header.height,
                        header.epoch, format_hex(previous->next_membership_hash), chain.membership.epoch,
                        format_hex(chain.membership_hash));
    }
    previous = &header;
  }
  return {};
}

/// `extension.headers` must have passed check_headers().
Status check_coverage(const BlockHeader& parent, const ChainExtension& extension) {
  if (extension.proofs.empty() || extension.proofs.size() > extension_proof_count_max) {
    return make_error("proof_count_invalid", "extension has {} proofs, expected 1 to {}", extension.proofs.size(),
                      extension_proof_count_max);
  }
  const Height last_height = extension.headers.back().height;
  Checkpoint covered = make_boundary_checkpoint(parent);
  for (const Proof& proof : extension.proofs) {
    const Height begin_height = covered.sealed_block.height;
    if (proof.statement.begin != covered) {
      return make_error("proof_range_mismatch", "proof does not begin at the boundary of height {}", begin_height);
    }
    covered = proof.statement.end;
    const Height end_height = covered.sealed_block.height;
    if (end_height <= begin_height || end_height > last_height ||
        covered != make_boundary_checkpoint(extension.headers[end_height - parent.height - 1])) {
      return make_error("proof_range_mismatch", "proof from height {} to {} does not end at a header of the extension",
                        begin_height, end_height);
    }
  }
  if (covered.sealed_block.height != last_height) {
    return make_error("proof_range_mismatch", "proofs end at height {}, expected {}", covered.sealed_block.height,
                      last_height);
  }
  return {};
}

}  // namespace

Status verify_extension(const ChainContext& chain, const ProofVerifier& verifier, const BlockHeader& parent,
                        const ChainExtension& extension, const std::optional<BlockKey>& custody_block) {
  PROOFLEDGER_RETURN_IF_ERROR(check_headers(chain, parent, extension.headers));
  PROOFLEDGER_RETURN_IF_ERROR(check_coverage(parent, extension));
  const BlockHeader& last = extension.headers.back();
  const BlockKey& certified = extension.custody.block;
  const BlockKey expected = custody_block.value_or(BlockKey{last.height, last.ordering_id});
  if (certified != expected) {
    return make_error("custody_block_mismatch", "custody certifies {} at height {}, expected {} at height {}",
                      format_hex(certified.ordering_id), certified.height, format_hex(expected.ordering_id),
                      expected.height);
  }
  if (const size_t signer_count_min = count_handover_signers_min(chain, last);
      extension.custody.attestations.size() < signer_count_min) {
    return make_error("custody_insufficient", "the last block of an epoch has {} signers, expected at least {}",
                      extension.custody.attestations.size(), signer_count_min);
  }
  PROOFLEDGER_RETURN_IF_ERROR(verify_custody_certificate(chain, extension.custody));
  for (const Proof& proof : extension.proofs) PROOFLEDGER_RETURN_IF_ERROR(verifier.verify(proof));
  return {};
}

}  // namespace proofledger
