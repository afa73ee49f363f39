#include "simulation/ballot_log.hpp"

#include <set>

#include "consensus/messages.hpp"
#include "faults/forwarding_transport.hpp"

namespace proofledger {
namespace {

/// Returns an empty string unless `message` is a ballot or a certificate.
std::string describe_message(const SentMessage& message) {
  const auto format_rank = [](const Rank& rank) { return fmt::format("({}, {})", rank.view, rank.round); };
  if (const auto sent = decode_alternative<ConsensusMessage, SignedProposal>(*message.bytes)) {
    const Proposal& proposal = sent->proposal;
    return fmt::format("proposal {} on {} commits {} and orders {}", format_rank(proposal.rank),
                       format_rank(proposal.justify.vote.rank), proposal.commit_tip.height,
                       proposal.commit_tip.height + proposal.links.size());
  }
  if (const auto sent = decode_alternative<ConsensusMessage, JoinRequest>(*message.bytes)) {
    return fmt::format("join for view {} on {}", sent->join.view, format_rank(sent->join.base_rank));
  }
  const auto sent = decode_alternative<ConsensusMessage, QuorumCertificate>(*message.bytes);
  return sent ? "certificate " + format_rank(sent->vote.rank) : std::string();
}

}  // namespace

void log_ballots(Simulator& simulator) {
  simulator.get_network().add_observer(
      [&simulator, logged = std::set<std::string>{""}](const SentMessage& message) mutable {
        spdlog::logger& logger = simulator.get_host(message.sender.get_id()).get_logger();
        if (message.channel != Channel::consensus || !logger.should_log(spdlog::level::info)) return;
        if (const auto [text, is_new] = logged.insert(describe_message(message)); is_new)
          logger.info("simulator: {}", *text);
      });
}

}  // namespace proofledger
