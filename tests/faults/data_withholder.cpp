#include <map>
#include <ranges>
#include <set>

#include "availability/messages.hpp"
#include "consensus/messages.hpp"
#include "faults/faults.hpp"
#include "faults/recovery_answers.hpp"
#include "prover/messages.hpp"

namespace proofledger {
namespace {

constexpr Duration proposal_poll_interval = 20ms;
/// Time that a proven block may wait for the producer's own proposal before the fault proposes it.
constexpr Duration custody_timeout = 60ms;
/// Colluders identify each other by a BlockMissing with this key, which an honest holder ignores.
constexpr BlockKey collusion_marker{.height = UINT64_MAX};
constexpr size_t tracked_block_count_max = 256;

/// The producer itself never proposes without a custody certificate. So the fault follows its proposals, collects the
/// proofs that its provers return, and builds the next proposal itself.
class DataWithholder final : public ForwardingTransport {
 public:
  DataWithholder(const FaultContext& context, bool is_colluding)
      : ForwardingTransport(context.runtime.transport),
        context_(context),
        identity_key_(context.key_seed),
        is_colluding_(is_colluding) {
    context_.runtime.scheduler.schedule_periodic(proposal_poll_interval, [this] { request_headers(); });
    // A colluder whose fault is triggered later has missed the first marker.
    context_.runtime.scheduler.schedule_periodic(proposal_poll_interval, [this] {
      for (const NodeId peer : peers_) send_collusion_marker(peer);
    });
  }

  bool send(NodeId peer, Channel channel, SharedBytes message) override {
    // It answers probes, or it would count as slow and never lead.
    const bool is_data = channel == Channel::bulk && !has_alternative_tag<BulkMessage, DelayProbe>(*message);
    if ((is_data || is_recovery_answer(channel, *message)) && !colluders_.contains(peer)) return true;
    if (channel == Channel::consensus && !observe_consensus_message(*message)) return true;
    return ForwardingTransport::send(peer, channel, std::move(message));
  }

  void on_connected(NodeId peer) override {
    if (peer.role == NodeRole::producer || peer.role == NodeRole::validator) peers_.insert(peer);
    send_collusion_marker(peer);
    ForwardingTransport::on_connected(peer);
  }

  void on_disconnected(NodeId peer) override {
    peers_.erase(peer);
    colluders_.erase(peer);
    ForwardingTransport::on_disconnected(peer);
  }

  Status on_message(NodeId peer, Channel channel, ByteSpan message) override {
    if (peer.role == NodeRole::prover) record_proof(message);
    if (channel == Channel::ordering) {
      if (is_colluding_) observe_holder_message(peer, message);
      // Other producers cannot prove withheld blocks, so the producer must lease every range to itself.
      if (auto status = decode_alternative<OrderingMessage, HolderStatus>(message)) {
        status->prover_thread_count = 0;
        return ForwardingTransport::on_message(peer, channel, encode(OrderingMessage(std::move(*status))));
      }
    }
    return ForwardingTransport::on_message(peer, channel, message);
  }

 private:
  struct ProvenBlock {
    Proof proof;
    TimePoint proof_time;
  };
  /// The producer's last proposal in a view that it leads; round 0 before the first.
  struct Position {
    Rank rank;
    BlockReference tip;
    QuorumCertificate justify;
    std::vector<BlockLink> links;
    bool has_diverged = false;
  };

  void send_collusion_marker(NodeId peer) {
    if (!is_colluding_ || peer.role != NodeRole::producer) return;
    ForwardingTransport::send(peer, Channel::ordering, encode_shared<OrderingMessage>(BlockMissing{collusion_marker}));
  }

  bool is_leader(View view) const { return context_.chain.get_leader(view) == context_.self.index; }

  /// Returns false if `message` must not be sent.
  bool observe_consensus_message(ByteSpan message) {
    const auto decoded = decode<ConsensusMessage>(message).value();
    if (const auto* request = std::get_if<JoinRequest>(&decoded); request != nullptr && is_leader(request->join.view)) {
      join_base_ = request->base;
    } else if (const auto* view = std::get_if<ViewCertificate>(&decoded)) {
      const Rank rank{view->join.view, 0};
      if (is_leader(rank.view) && rank > position_.rank) position_ = {rank, view->join.base_tip, join_base_};
    } else if (const auto* certificate = std::get_if<QuorumCertificate>(&decoded)) {
      observe_certificate(*certificate);
    } else if (const auto* response = std::get_if<HeaderResponse>(&decoded)) {
      propose_without_custody(response->headers);
    } else if (const auto* signed_proposal = std::get_if<SignedProposal>(&decoded)) {
      return observe_proposal(signed_proposal->proposal);
    }
    return true;
  }

  void observe_certificate(const QuorumCertificate& certificate) {
    if (certificate.vote.rank > position_.justify.vote.rank) position_.justify = certificate;
  }

  bool observe_proposal(const Proposal& proposal) {
    if (proposal.rank.view != position_.rank.view || proposal.rank <= position_.rank) return true;
    // The fault has used the next rank, and withholding must not be detected as equivocation.
    if (position_.has_diverged) return false;
    position_.rank = proposal.rank;
    position_.tip = proposal.commit_tip;
    position_.links = proposal.links;
    observe_certificate(proposal.justify);
    return true;
  }

  void observe_holder_message(NodeId peer, ByteSpan message) {
    const auto missing = decode_alternative<OrderingMessage, BlockMissing>(message);
    if (missing && missing->block == collusion_marker) colluders_.insert(peer);
    const auto list = decode_alternative<OrderingMessage, AttestationList>(message);
    if (!list || !colluders_.contains(peer)) return;
    for (const auto& [block, signature] : list->entries) colluder_signatures_[block][peer.index] = signature;
    while (colluder_signatures_.size() > tracked_block_count_max)
      colluder_signatures_.erase(colluder_signatures_.begin());
  }

  CustodyCertificate assemble_custody(const BlockKey& block) {
    std::map<uint32_t, Signature> signatures = colluder_signatures_[block];
    signatures[context_.self.index] = identity_key_.sign(hash_custody_claim(context_.chain, block, 0).bytes);
    CustodyCertificate certificate{.block = block};
    for (const auto& [index, signature] : signatures) certificate.attestations.push_back({index, signature});
    return certificate;
  }

  void record_proof(ByteSpan message) {
    const auto job = decode_alternative<ProverResponse, JobResult>(message);
    const Proof* proof = job ? std::get_if<Proof>(&job->result) : nullptr;
    if (proof == nullptr || !proof->statement.begin.is_block_boundary() || !proof->statement.end.is_block_boundary()) {
      return;
    }
    proven_blocks_.insert({proof->statement.begin.sealed_block, {*proof, context_.runtime.scheduler.get_time()}});
    if (proven_blocks_.size() > tracked_block_count_max) proven_blocks_.erase(proven_blocks_.begin());
  }

  /// Returns the proof that extends the last proposal, if the next round may start and has waited for custody.
  const Proof* find_overdue_proof() const {
    const Rank& justify_rank = position_.justify.vote.rank;
    const uint64_t justify_round = justify_rank.view == position_.rank.view ? justify_rank.round : 0;
    const auto proven = proven_blocks_.find(position_.tip);
    if (position_.rank.view == 0 || position_.has_diverged || position_.rank.round >= justify_round + pipeline_depth ||
        proven == proven_blocks_.end() ||
        (justify_round != 0 &&
         position_.justify.vote.tip.height < proven->second.proof.statement.end.sealed_block.height) ||
        context_.runtime.scheduler.get_time() < proven->second.proof_time + custody_timeout) {
      return nullptr;
    }
    return &proven->second.proof;
  }

  /// Asks the producer for its headers, in the name of a connected peer.
  void request_headers() {
    const Proof* proof = find_overdue_proof();
    if (proof == nullptr || peers_.empty()) return;
    const BlockReference& last = proof->statement.end.sealed_block;
    const HeaderRequest request{position_.tip.height + 1, last.height, last.header_hash};
    std::ignore =
        ForwardingTransport::on_message(*peers_.begin(), Channel::consensus, *encode_consensus_message(request));
  }

  void propose_without_custody(const std::vector<BlockHeader>& headers) {
    const Proof* proof = find_overdue_proof();
    if (proof == nullptr || headers.empty() || headers.front().parent_hash != position_.tip.header_hash ||
        make_reference(headers.back()) != proof->statement.end.sealed_block) {
      return;
    }
    const BlockReference& tip = proof->statement.end.sealed_block;
    const Vote& justify = position_.justify.vote;
    const BlockKey custody_block = get_block_key(justify.rank.view == position_.rank.view ? justify.tip : tip);
    const auto links = std::views::drop(position_.links, static_cast<std::ptrdiff_t>(headers.size()));
    const Proposal proposal{.rank = {position_.rank.view, position_.rank.round + 1},
                            .commit_tip = tip,
                            .justify = position_.justify,
                            .extension = ChainExtension{headers, {*proof}, assemble_custody(custody_block)},
                            .links = {links.begin(), links.end()}};
    position_.has_diverged = true;
    context_.runtime.logger.warn("fault: proposing height {} without a custody certificate", tip.height);
    const SharedBytes message = encode_consensus_message(sign_proposal(context_.chain, identity_key_, proposal));
    for (const NodeId peer : peers_) ForwardingTransport::send(peer, Channel::consensus, message);
  }

  FaultContext context_;
  SigningKey identity_key_;
  bool is_colluding_;
  std::set<NodeId> peers_;
  std::set<NodeId> colluders_;
  /// By block and producer index.
  std::map<BlockKey, std::map<uint32_t, Signature>> colluder_signatures_;
  /// By the block that the proof extends.
  std::map<BlockReference, ProvenBlock> proven_blocks_;
  QuorumCertificate join_base_;
  Position position_;
};

}  // namespace

std::unique_ptr<Transport> create_data_withholder(const FaultContext& context) {
  return std::make_unique<DataWithholder>(context, false);
}

std::unique_ptr<Transport> create_colluding_withholder(const FaultContext& context) {
  return std::make_unique<DataWithholder>(context, true);
}

}  // namespace proofledger
