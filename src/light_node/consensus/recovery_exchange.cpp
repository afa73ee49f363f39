#include "consensus/recovery_exchange.hpp"

#include "base/overloaded.hpp"
#include "consensus/recovery_checks.hpp"

namespace proofledger {

RecoveryExchange::RecoveryExchange(Dependencies dependencies)
    : dependencies_(std::move(dependencies)),
      self_(dependencies_.chain->find_member(dependencies_.identity_key.get_public_key()).value()) {}

void RecoveryExchange::add_member(NodeId peer) {
  if (members_.emplace(peer, 0).second && view_floor_ != 0) announce_recovery(peer);
}

void RecoveryExchange::remove_peer(NodeId peer) {
  members_.erase(peer);
  for (auto& [key, signer] : signers_) signer.latest.requesters.erase(peer);
}

Status RecoveryExchange::handle_message(NodeId peer, const HaltMessage& message) {
  return std::visit(
      Overloaded{[&](const SignedSurvey& survey) { return handle_survey(peer, survey); },
                 [&](const SignedReport& report) { return handle_report(report); },
                 [&](const SignedRecovery& recovery) { return handle_recovery(peer, recovery); },
                 [&](const RecoveryAnnouncement& announcement) {
                   handle_announcement(peer, announcement);
                   return Status();
                 },
                 [&](const GenerationRequest& request) {
                   handle_generation_request(peer, request);
                   return Status();
                 },
                 [](const GenerationAnnouncement&) { return Status(); },
                 [](const RecoveryRefusal&) { return Status(); }, [](const ProcessUnnamed&) { return Status(); }},
      message);
}

Status RecoveryExchange::handle_survey(NodeId peer, const SignedSurvey& signed_survey) {
  const auto& [runtime, chain, identity_key, engine] = dependencies_;
  const Survey& survey = signed_survey.survey;
  if (survey.epoch != chain->membership.epoch) return {};
  PROOFLEDGER_RETURN_IF_ERROR(verify_survey(*chain, signed_survey));
  auto& [limiter, latest] = signers_[survey.signer];
  // The signer continues above the sequence that it gets back, so a clock that was ahead blocks no later survey.
  if (survey.sequence < latest.survey.sequence) {
    send_message(peer, encode_halt_message(SignedSurvey{latest.survey, latest.signature}));
    return {};
  }
  if (survey.sequence > latest.survey.sequence && limiter.try_admit(runtime.scheduler.get_time())) {
    if (!process_id_) runtime.random.fill_bytes(process_id_.emplace().bytes);
    engine.on_survey_received(survey);
    latest = {.survey = survey, .signature = signed_survey.signature};
    latest.reports[self_] = encode_halt_message(
        sign_report(*chain, identity_key, {survey.nonce, self_, *process_id_, engine.get_consensus_state()}));
  }
  if (latest.reports.empty() || survey.nonce != latest.survey.nonce) return {};
  if (peer.role == NodeRole::validator) {
    send_message(peer, latest.reports.at(self_));
    return {};
  }
  if (latest.requesters.insert(peer).second) {
    for (const auto& [author, report] : latest.reports) send_message(peer, report);
  }
  if (std::exchange(latest.is_forwarded, true)) return {};
  const SharedBytes message = encode_halt_message(signed_survey);
  for (const auto& [member, sent_floor] : members_) {
    if (member.role == NodeRole::validator) send_message(member, message);
  }
  return {};
}

Status RecoveryExchange::handle_report(const SignedReport& signed_report) {
  const StateReport& report = signed_report.report;
  for (auto& [key, signer] : signers_) {
    OpenSurvey& latest = signer.latest;
    if (latest.survey.nonce != report.survey_nonce || latest.reports.contains(report.node)) continue;
    PROOFLEDGER_RETURN_IF_ERROR(verify_report(*dependencies_.chain, signed_report));
    const SharedBytes& message = latest.reports[report.node] = encode_halt_message(signed_report);
    for (const NodeId requester : latest.requesters) send_message(requester, message);
  }
  return {};
}

void RecoveryExchange::handle_announcement(NodeId peer, const RecoveryAnnouncement& announcement) {
  const auto member = members_.find(peer);
  if (member == members_.end()) return;
  if (announcement.view_floor > view_floor_) announce_recovery(peer);
  if (announcement.view_floor < view_floor_ && std::exchange(member->second, view_floor_) != view_floor_) {
    send_message(peer, recovery_message_);
  }
}

bool RecoveryExchange::is_named(const GenerationStart& start) const {
  return process_id_ && std::ranges::count(start.holder_process_ids, *process_id_) != 0;
}

void RecoveryExchange::handle_generation_request(NodeId peer, const GenerationRequest& request) const {
  const auto& [runtime, chain, identity_key, engine] = dependencies_;
  if (request.recovery_epoch < chain->membership.epoch) return;
  const GenerationStart& start = request.operation.start;
  if (const uint64_t number = start.generation.number; number > engine.get_generation_number()) {
    if (is_start_outdated(engine.get_follower(), start)) {
      return send_message(peer, encode_halt_message(RecoveryRefusal{number}));
    }
    if (!is_named(start)) return send_message(peer, encode_halt_message(ProcessUnnamed{number}));
    engine.adopt_generation_start(request.operation);
  }
  send_message(peer, encode_halt_message(GenerationAnnouncement{engine.get_generation_number()}));
}

Status RecoveryExchange::handle_recovery(NodeId peer, const SignedRecovery& signed_recovery) {
  const auto& [runtime, chain, identity_key, engine] = dependencies_;
  const HaltRecovery& recovery = signed_recovery.recovery;
  if (recovery.lock.vote.epoch == chain->membership.epoch && recovery.view_floor > view_floor_) {
    PROOFLEDGER_RETURN_IF_ERROR(verify_signed_recovery(*chain, signed_recovery));
    // A generation that has started needs its view floor, even if the chain has abandoned the lock since.
    if (engine.get_generation_number() != recovery.view_floor &&
        is_lock_foreign(engine.get_follower(), recovery, peer.role == NodeRole::client)) {
      if (peer.role == NodeRole::client) send_message(peer, encode_halt_message(RecoveryRefusal{recovery.view_floor}));
      return {};
    }
    view_floor_ = recovery.view_floor;
    recovery_message_ = encode_halt_message(signed_recovery);
    runtime.logger.info("governance has signed a recovery: view floor {}, lock at height {}", view_floor_,
                        recovery.locked_block.key.height);
    for (const auto& [member, sent_floor] : members_) announce_recovery(member);
    engine.on_recovery_adopted(signed_recovery);
    engine.apply_recovery(recovery, process_id_ && std::ranges::binary_search(recovery.process_ids, *process_id_));
  }
  if (peer.role == NodeRole::client) announce_recovery(peer);
  return {};
}

void RecoveryExchange::announce_recovery(NodeId peer) const {
  send_message(peer, encode_halt_message(RecoveryAnnouncement{view_floor_}));
}

void RecoveryExchange::send_message(NodeId peer, const SharedBytes& message) const {
  dependencies_.runtime.transport.send(peer, Channel::membership, message);
}

}  // namespace proofledger
