#include "simulation/reactive_adversary.hpp"

#include "simulation/check.hpp"
#include "validator/validator.hpp"

namespace proofledger {
namespace {

const std::vector<uint32_t> honest_indexes{0, 1, 2};
constexpr uint32_t byzantine_index = 3;
constexpr Duration vote_timeout = 60ms;

}  // namespace

class ReactiveAdversary::ProducerStub final : public Node {
 public:
  explicit ProducerStub(ReactiveAdversary& adversary) : adversary_(adversary) {}

  void on_connected(NodeId) override {}
  void on_disconnected(NodeId) override {}
  Status on_message(NodeId peer, Channel channel, ByteSpan message) override {
    if (channel == Channel::consensus) adversary_.handle_message(peer, decode<ConsensusMessage>(message).value());
    return {};
  }
  NodeStatus get_status() const override { return {}; }

 private:
  ReactiveAdversary& adversary_;
};

ReactiveAdversary::ReactiveAdversary(uint64_t seed) : simulator_(seed), random_(seed) {
  const ChainContext& chain = chain_.get_context();
  headers_[hash_header(chain.genesis_header)] = chain.genesis_header;
  finality_vote_ = (certificates_[{}] = make_genesis_certificate(chain)).vote;
  for (const uint32_t index : chain.leader_candidates) {
    simulator_.add_host(make_producer_id(index)).start([this](Runtime&) {
      return std::make_unique<ProducerStub>(*this);
    });
  }
  challenges_.emplace(ChallengeRouter::Dependencies{
      .scheduler = simulator_.get_host(make_producer_id(0)).get_runtime().scheduler,
      .chain = chain,
      .topology = topology_,
      .send_up = [](const ChallengeReport&) {},
      .send_paths = [this](NodeId validator, const ChallengePaths& paths) { send_message({validator.index}, paths); }});
  for (const uint32_t index : honest_indexes) {
    SimulatedHost& host = simulator_.add_host(make_validator_id(index));
    const ValidatorOptions options{index, chain_.get_key_seed(host.get_id()), "/data"};
    PROOFLEDGER_CHECK(Validator::initialize(host.get_file_system(), chain, options), "cannot initialize validator {}",
                      index);
    host.start([&chain, options](Runtime& runtime) { return Validator::create(runtime, chain, options).value(); });
  }
  simulator_.run_for(300ms);
}

void ReactiveAdversary::run_ballots(size_t ballot_count) {
  while (ballot_count_ < ballot_count) {
    const Height final_height = finality_vote_.justify_tip.height;
    const size_t certificate_count = certificates_.size();
    if (view_certificates_.contains(last_view_)) propose_next_round();
    if (finality_vote_.justify_tip.height > final_height && random_.draw_chance(40)) {
      attack_final_block();
    } else if (certificates_.size() == certificate_count) {
      start_view(certificates_.rbegin()->second);
    }
  }
}

void ReactiveAdversary::attack_final_block() {
  const Vote finality = finality_vote_;
  if (random_.draw_chance(30)) restart_validator();
  auto justify = certificates_.find(finality.justify_rank);
  while (justify != certificates_.begin() && random_.draw_chance(30)) --justify;
  if (random_.draw_chance(50)) {
    offer_proposal(make_proposal(finality.rank.round + random_.draw_index(2), justify->second));
  } else if (!start_view(justify->second)) {
    return;
  }
  if (!uncertified_proposals_.empty()) offer_proposal(Proposal(random_.draw_element(uncertified_proposals_)));
  for (uint64_t count = 0; count < pipeline_depth; ++count) propose_next_round();
}

void ReactiveAdversary::restart_validator() {
  SimulatedHost& host = simulator_.get_host(make_validator_id(random_.draw_element(honest_indexes)));
  const bool are_all_ready = std::ranges::all_of(honest_indexes, [this](uint32_t index) {
    return simulator_.get_host(make_validator_id(index)).get_node<Node>().get_status().is_ready;
  });
  host.lose_power(PowerLossMode::drop_all);
  // A second empty disk would halt the chain, and waste the rest of the run.
  if (are_all_ready && random_.draw_chance(50)) host.get_file_system().erase();
  host.restart();
  simulator_.run_for(300ms);
}

bool ReactiveAdversary::start_view(const QuorumCertificate& base) {
  const ChainContext& chain = chain_.get_context();
  const View view = ++last_view_;
  JoinRequest request{.join = {.view = view,
                               .base_rank = base.vote.rank,
                               .base_tip = get_commit_tip(base.vote),
                               .challenge_root = challenges_->cover_challenges()},
                      .base = base};
  for (uint32_t index = 0; index < get_view_request_threshold(chain); ++index) {
    request.view_requests.push_back(
        sign_view_request(chain, index, chain_.get_signing_key(make_producer_id(index)), view));
  }
  const Hash digest = hash_join(chain.chain_id, request.join);
  for (uint32_t index = 0; index < chain.membership.producers.size(); ++index) {
    request.endorsements.push_back(
        sign_join_endorsement(digest, index, chain_.get_signing_key(make_producer_id(index)), true));
  }
  const SigningKey leader_key = chain_.get_signing_key(make_producer_id(chain.get_leader(view)));
  request.signature = leader_key.sign(hash_join_request(chain.chain_id, request).bytes);
  ++ballot_count_;
  send_message(draw_receivers(), request);
  simulator_.run_for(vote_timeout);
  if (!aggregate_signatures(digest)) simulator_.run_for(2 * ConsensusSettings().mass_restart_timeout);
  challenges_->remove_expired();
  const std::optional<AggregateSignature> aggregate = aggregate_signatures(digest);
  if (aggregate) view_certificates_[view] = {request.join, *aggregate};
  return aggregate.has_value();
}

void ReactiveAdversary::propose_next_round() {
  const auto& [rank, highest] = *certificates_.rbegin();
  const uint64_t distance = random_.draw_chance(80) ? 1 : pipeline_depth;
  offer_proposal(rank.view == last_view_
                     ? make_proposal(rank.round + distance, highest)
                     : make_proposal(distance, certificates_.at(view_certificates_.at(last_view_).join.base_rank)));
}

Proposal ReactiveAdversary::make_proposal(uint64_t round, const QuorumCertificate& justify) {
  const BlockReference& parent = get_commit_tip(justify.vote);
  // Where the order rules demand it, the order tip extends that of the previous round.
  const auto previous = certificates_.find({last_view_, round - 1});
  const bool has_view_justify = justify.vote.rank.view == last_view_;
  const bool keeps_order = has_view_justify || previous != certificates_.end() || random_.draw_chance(70);
  const BlockReference& tip = previous != certificates_.end() ? previous->second.vote.tip
                              : keeps_order                   ? justify.vote.tip
                                                              : parent;
  Proposal proposal{.rank = {last_view_, round},
                    .commit_tip = parent,
                    .justify = justify,
                    .challenge_root = challenges_->cover_challenges()};
  std::vector<BlockDescriptor> blocks = list_descriptors(parent.height, tip);
  const BlockDescriptor child{tip.ordering_id, tip.height + 1, random_.draw_uint64()};
  blocks.push_back(descriptors_[compute_ordering_id(child)] = child);

  const Height commit_height = (has_view_justify ? justify.vote.tip.height : child.height);
  const uint64_t variant = random_.draw_chance(70) ? 0 : random_.draw_uint64();
  std::vector<BlockHeader> headers;
  while (proposal.commit_tip.height < commit_height && !blocks.empty() && random_.draw_chance(90)) {
    headers.push_back(create_header(proposal.commit_tip, blocks.front(), variant));
    proposal.commit_tip = make_reference(headers.back());
    blocks.erase(blocks.begin());
  }
  std::ranges::transform(blocks, std::back_inserter(proposal.links), make_block_link);
  if (headers.empty()) return proposal;
  proposal.extension = chain_.make_extension(headers_.at(parent.header_hash), std::move(headers));
  if (has_view_justify) proposal.extension->custody = chain_.make_custody_certificate(get_block_key(justify.vote.tip));
  return proposal;
}

void ReactiveAdversary::offer_proposal(const Proposal& proposal) {
  const ChainContext& chain = chain_.get_context();
  const View view = proposal.rank.view;
  const std::vector<uint32_t> receivers = draw_receivers();
  const Vote vote = make_vote(chain, proposal);
  const auto is_conflicting = [this](const BlockReference& block) {
    return !is_ancestor(block, finality_vote_.justify_tip) && !is_ancestor(finality_vote_.justify_tip, block);
  };
  ++ballot_count_;
  if (is_conflicting(vote.justify_tip)) ++conflicting_proposal_count_;
  send_message(receivers, view_certificates_.at(view));
  send_message(receivers,
               sign_proposal(chain, chain_.get_signing_key(make_producer_id(chain.get_leader(view))), proposal));
  simulator_.run_for(vote_timeout);
  const std::optional<AggregateSignature> aggregate = aggregate_signatures(hash_vote(chain.chain_id, vote));
  if (!aggregate) return uncertified_proposals_.push_back(proposal);
  certificates_[vote.rank] = {vote, *aggregate};
  if (!certificates_[vote.rank].is_finalizing()) return;
  PROOFLEDGER_CHECK(!is_conflicting(vote.justify_tip),
                    "the certificates of ranks ({}, {}) and ({}, {}) finalize a fork", finality_vote_.rank.view,
                    finality_vote_.rank.round, view, vote.rank.round);
  if (vote.justify_tip.height > finality_vote_.justify_tip.height) finality_vote_ = vote;
}

void ReactiveAdversary::handle_message(NodeId validator, const ConsensusMessage& message) {
  if (const auto* batch = std::get_if<VoteBatch>(&message)) {
    signers_[batch->digest].insert(validator.index);
  } else if (const auto* report = std::get_if<ChallengeReport>(&message)) {
    challenges_->add_report(validator, *report);
  } else if (const auto* request = std::get_if<HeaderRequest>(&message)) {
    send_message({validator.index}, HeaderResponse{{headers_.at(request->header_hash)}});
  }
}

void ReactiveAdversary::send_message(const std::vector<uint32_t>& receivers, const ConsensusMessage& message) {
  for (const uint32_t index : receivers) {
    Transport& transport = simulator_.get_host(topology_.get_home_upstreams(index).front()).get_runtime().transport;
    transport.send(make_validator_id(index), Channel::consensus, encode_consensus_message(message));
  }
}

std::vector<uint32_t> ReactiveAdversary::draw_receivers() {
  std::vector<uint32_t> receivers = honest_indexes;
  for (const unsigned percent : {40, 10}) {
    if (random_.draw_chance(percent)) std::erase(receivers, random_.draw_element(honest_indexes));
  }
  return receivers;
}

std::optional<AggregateSignature> ReactiveAdversary::aggregate_signatures(const Hash& digest) {
  std::vector<uint32_t> signers(signers_[digest].begin(), signers_[digest].end());
  signers.push_back(byzantine_index);
  if (!chain_.get_context().is_quorum(signers.size())) return std::nullopt;
  return chain_.make_aggregate_signature(digest, signers);
}

BlockHeader ReactiveAdversary::create_header(const BlockReference& parent, const BlockDescriptor& descriptor,
                                             uint64_t variant) {
  BlockHeader header = make_test_headers(headers_.at(parent.header_hash), 1, variant).front();
  header.ordering_id = compute_ordering_id(descriptor);
  return headers_[hash_header(header)] = header;
}

std::vector<BlockDescriptor> ReactiveAdversary::list_descriptors(Height parent_height,
                                                                 const BlockReference& tip) const {
  std::vector<BlockDescriptor> descriptors;
  for (BlockKey key = get_block_key(tip); key.height > parent_height; --key.height) {
    descriptors.insert(descriptors.begin(), descriptors_.at(key.ordering_id));
    key.ordering_id = descriptors.front().parent_ordering_id;
  }
  return descriptors;
}

bool ReactiveAdversary::is_ancestor(const BlockReference& ancestor, const BlockReference& tip) const {
  Hash hash = tip.header_hash;
  for (Height height = tip.height; height > ancestor.height; --height) hash = headers_.at(hash).parent_hash;
  return hash == ancestor.header_hash;
}

}  // namespace proofledger
