#include "governance/recovery_file.hpp"

#include "chain/membership_json.hpp"
#include "governance/recovery_lock.hpp"
#include "governance/signed_file.hpp"

namespace proofledger {
namespace {

constexpr uint32_t format_version = 3;

/// The byte strings are binary encodings.
struct RecoveryFile {
  Hash chain_id;
  std::vector<GovernanceSignature> signatures;
  Bytes recovery;
  Hash survey_salt;
  Bytes reports;
  Bytes handovers;
  Bytes generation;
};
BOOST_DESCRIBE_STRUCT(RecoveryFile, (), (chain_id, signatures, recovery, survey_salt, reports, handovers, generation))

Status verify_reports(const RecoveryDraft& draft) {
  const HaltRecovery& recovery = draft.get_recovery();
  const Hash nonce = SurveySubject{draft.survey_salt, recovery.process_ids}.compute_nonce();
  std::optional<NodeId> previous_node;
  for (const SignedReport& signed_report : draft.reports) {
    PROOFLEDGER_RETURN_IF_ERROR(verify_report(*draft.chain, signed_report));
    const StateReport& report = signed_report.report;
    if (report.survey_nonce != nonce || std::exchange(previous_node, report.node) >= report.node) {
      return make_error("report_invalid", "the report of {} is out of order, or answers another survey",
                        format_node_id(report.node));
    }
  }
  PROOFLEDGER_RETURN_IF_ERROR(
      draft.check_certificates(std::array{find_highest_certificate(*draft.chain, recovery.lock, draft.reports)}));
  const LinkedBlock expected = find_locked_block(*draft.chain, recovery.lock.vote, draft.reports);
  if (recovery.locked_block != expected) {
    return make_error("recovery_invalid",
                      "locked_block at height {} differs from the one at height {} that the reports give",
                      recovery.locked_block.key.height, expected.key.height);
  }
  for (const auto& [report, signature] : draft.reports) {
    PROOFLEDGER_RETURN_IF_ERROR(
        draft.check_stored_tip({format_node_id(report.node), report.state.stored_epoch, report.state.final_height}));
  }
  return {};
}

Status verify_generation(const RecoveryDraft& draft) {
  const std::optional<GenerationStart> start = draft.generation ? std::optional(draft.generation->start) : std::nullopt;
  GenerationChoices choices;
  if (start) {
    choices = {.kept_ordering_id = start->kept_tip.ordering_id,
               .declares_loss = start->generation.lock_height == 0,
               .allows_payments = !start->suspends_payments};
    if (!start->generation.suspends_openings) {
      choices.placeholder_count = std::min(start->placeholder_count, placeholder_count_max);
    }
  }
  const auto expected = derive_generation_start(draft.get_reported(), choices);
  PROOFLEDGER_RETURN_IF_ERROR(expected);
  if (start != *expected) {
    return make_error("recovery_invalid", "generation is {}, and the reports give {}", start ? "set" : "missing",
                      *expected ? "another" : "none");
  }
  if (draft.get_recovery().starts_generation != start.has_value()) {
    return make_error("recovery_invalid", "starts_generation is {}, expected {}", !start, start.has_value());
  }
  if (!start) return {};
  return verify_partial_signatures(draft.chain->membership, hash_governance_claim(draft.chain->chain_id, *start),
                                   draft.generation->signatures);
}

Result<RecoveryDraft> verify_draft(RecoveryDraft draft) {
  PROOFLEDGER_RETURN_IF_ERROR(verify_reports(draft));
  PROOFLEDGER_RETURN_IF_ERROR(validate_halt_recovery(*draft.chain, draft.get_recovery()));
  PROOFLEDGER_RETURN_IF_ERROR(verify_partial_signatures(draft.chain->membership,
                                                        hash_halt_recovery(draft.chain->chain_id, draft.get_recovery()),
                                                        draft.signed_recovery.signatures));
  PROOFLEDGER_RETURN_IF_ERROR(verify_generation(draft));
  return draft;
}

}  // namespace

Hash RecoveryDraft::compute_digest() const {
  const Hash digest = hash_halt_recovery(chain->chain_id, get_recovery());
  return generation ? hash_values(HashDomain("proofledger recovery draft"), digest, generation->start) : digest;
}

Status RecoveryDraft::add_signature(const SigningKey& key) {
  if (generation) {
    PROOFLEDGER_RETURN_IF_ERROR(add_governance_signature(
        chain->membership, hash_governance_claim(chain->chain_id, generation->start), key, generation->signatures));
  }
  return add_governance_signature(chain->membership, hash_halt_recovery(chain->chain_id, get_recovery()), key,
                                  signed_recovery.signatures);
}

Status RecoveryDraft::merge_signatures(const RecoveryDraft& other) {
  if (other.compute_digest() != compute_digest()) {
    return make_error("recovery_mismatch", "the digest is {}, expected {} as in the first file",
                      format_hex(other.compute_digest()), format_hex(compute_digest()));
  }
  for (const GovernanceSignature& signature : other.signed_recovery.signatures) {
    insert_signature(signed_recovery.signatures, signature);
  }
  if (!generation) return {};
  for (const GovernanceSignature& signature : other.generation->signatures) {
    insert_signature(generation->signatures, signature);
  }
  return {};
}

Status RecoveryDraft::check_certificates(std::span<const QuorumCertificate> certificates) const {
  const Vote& lock = get_recovery().lock.vote;
  const Height lock_height = get_recovery().locked_block.key.height;
  for (const auto& [vote, aggregate] : certificates) {
    if (std::pair(vote.epoch, vote.rank) > std::pair(lock.epoch, lock.rank) || vote.justify_tip.height > lock_height) {
      return make_error("recovery_outdated",
                        "a certificate of epoch {}, rank ({}, {}) and height {} is above the recovery's lock of epoch "
                        "{}, rank ({}, {}) and height {}",
                        vote.epoch, vote.rank.view, vote.rank.round, vote.tip.height, lock.epoch, lock.rank.view,
                        lock.rank.round, lock_height);
    }
  }
  return {};
}

Status RecoveryDraft::check_stored_tip(const StoredTip& tip) const {
  const Height lock_height = tip.is_replica ? get_kept_height() : get_recovery().locked_block.key.height;
  if (tip.epoch <= chain->membership.epoch && tip.final_height <= lock_height) return {};
  return make_error("recovery_outdated",
                    "{} has stored epoch {} and final height {}, above the recovery's epoch {} and lock at height {}. "
                    "Draft again once the holders have replayed their blocks, and that node and one with the "
                    "hand-overs can reach them",
                    tip.node_name, tip.epoch, tip.final_height, chain->membership.epoch, lock_height);
}

View derive_view_floor(uint64_t wall_time_ms) {
  return wall_time_ms / milliseconds_per_view;
}

Result<RecoveryDraft> draft_recovery(const EpochSource& epochs, SurveySubject subject,
                                     std::vector<SignedReport> reports, std::span<const QuorumCertificate> certificates,
                                     View view_floor, const GenerationChoices& choices) {
  const std::shared_ptr<const ChainContext> chain = epochs.get_chain();
  QuorumCertificate lock = find_highest_certificate(*chain, make_genesis_certificate(*chain), reports);
  for (const QuorumCertificate& certificate : certificates) {
    if (certificate.vote.epoch == lock.vote.epoch && certificate.vote.rank > lock.vote.rank) lock = certificate;
  }
  LinkedBlock locked_block = find_locked_block(*chain, lock.vote, reports);
  RecoveryDraft draft{
      .signed_recovery = {.recovery = {view_floor, lock, std::move(subject.process_ids), std::move(locked_block)}},
      .survey_salt = subject.salt,
      .reports = std::move(reports),
      .handovers = encode_handovers(epochs, chain->membership.epoch),
      .chain = chain};
  PROOFLEDGER_RETURN_IF_ERROR(draft.check_certificates(certificates));
  const auto start = derive_generation_start(draft.get_reported(), choices);
  PROOFLEDGER_RETURN_IF_ERROR(start);
  if (*start) draft.generation = StartGeneration{.start = **start};
  draft.signed_recovery.recovery.starts_generation = start->has_value();
  return verify_draft(std::move(draft));
}

std::string format_recovery_file(const RecoveryDraft& draft) {
  const RecoveryFile file{.chain_id = draft.chain->chain_id,
                          .signatures = draft.signed_recovery.signatures,
                          .recovery = encode(draft.get_recovery()),
                          .survey_salt = draft.survey_salt,
                          .reports = encode(draft.reports),
                          .handovers = draft.handovers,
                          .generation = encode(draft.generation)};
  return format_versioned_json(format_version, write_json(file));
}

Result<RecoveryDraft> parse_recovery_file(std::string_view text, const std::shared_ptr<const ChainContext>& genesis) {
  const auto file = parse_versioned_json(format_version, text).and_then([](const boost::json::value& json) {
    return read_json<RecoveryFile>(json, "recovery_file");
  });
  PROOFLEDGER_RETURN_IF_ERROR(file);
  const auto chain = derive_file_chain(genesis, file->chain_id, file->handovers);
  PROOFLEDGER_RETURN_IF_ERROR(chain);
  const auto recovery = decode<HaltRecovery>(file->recovery);
  PROOFLEDGER_RETURN_IF_ERROR(recovery);
  const auto reports = decode<std::vector<SignedReport>>(file->reports);
  PROOFLEDGER_RETURN_IF_ERROR(reports);
  const auto generation = decode<std::optional<StartGeneration>>(file->generation);
  PROOFLEDGER_RETURN_IF_ERROR(generation);
  return verify_draft(
      {{*recovery, file->signatures}, file->survey_salt, *reports, file->handovers, *chain, *generation});
}

Result<RecoveryDraft> load_recovery_files(const std::vector<std::filesystem::path>& paths,
                                          const std::shared_ptr<const ChainContext>& genesis) {
  return load_signed_files<RecoveryDraft>("recovery file", paths,
                                          [&](const std::string& text) { return parse_recovery_file(text, genesis); });
}

}  // namespace proofledger
