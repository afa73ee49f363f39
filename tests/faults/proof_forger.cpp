#include "faults/proposal_rewriter.hpp"
#include "proof/stand_in.hpp"

namespace proofledger {
namespace {

/// Everything in a forged proposal verifies, except the argument of each proof.
class ProofForger final : public ProposalRewriter {
 public:
  explicit ProofForger(const FaultContext& context) : ProposalRewriter(context) {
    for (const RetiredKey& key : context.retired_keys) {
      if (key.node.role == NodeRole::prover) revoked_key_ = key;
    }
  }

 private:
  void rewrite_proposal(NodeId, Proposal& proposal) override {
    if (!proposal.extension) return;
    std::vector<BlockHeader>& headers = proposal.extension->headers;
    for (size_t index = 0; index < headers.size(); ++index) {
      // Independent of the old root: the producer may send a forged proposal again that a peer has echoed.
      headers[index].state_root = headers[index].ordering_id;
      if (index > 0) headers[index].parent_hash = hash_header(headers[index - 1]);
    }
    proposal.commit_tip = make_reference(headers.back());

    const auto forge_checkpoint = [&](Checkpoint& checkpoint) {
      const Height height = checkpoint.sealed_block.height;
      if (height < headers.front().height) return;
      checkpoint = make_boundary_checkpoint(headers.at(height - headers.front().height));
    };
    for (Proof& proof : proposal.extension->proofs) {
      forge_checkpoint(proof.statement.begin);
      forge_checkpoint(proof.statement.end);
      // Odd views sign with the producer's own key. Even views keep the argument of the true statement.
      if (proposal.rank.view % 2 == 1) proof = sign_stand_in_proof(chain, proof.statement, 0, identity_key);
      if (!revoked_key_) continue;
      proof = sign_stand_in_proof(chain, proof.statement, revoked_key_->node.index, SigningKey(revoked_key_->key_seed));
    }
  }

  std::optional<RetiredKey> revoked_key_;
};

}  // namespace

std::unique_ptr<Transport> create_proof_forger(const FaultContext& context) {
  return std::make_unique<ProofForger>(context);
}

}  // namespace proofledger
