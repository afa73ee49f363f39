#include "leadership/acknowledger.hpp"

namespace proofledger {

Acknowledger::Acknowledger(ConsensusContext& context, Follower& follower, VotingRecordFile& record_file,
                           Callback on_synced)
    : follower_(follower),
      record_file_(record_file),
      on_synced_(std::move(on_synced)),
      rules_(record_file.get_newest_record(), make_genesis_certificate(context.chain)),
      record_queue_(context.runtime.scheduler.create_job_queue("voting-record", 1)) {
  // The collector allows for a rolled-back record until this holder has recovered.
  rules_.end_abstention();
  follower.restore_state(rules_.get_record().view, rules_.get_record().lock);
}

void Acknowledger::advance() {
  follower_.offer_lock_proofs(record_file_.get_initial_record(), rules_.get_record());
  if (const auto& finality = follower_.get_finality_certificate()) {
    rules_.rejoin_by_finality(follower_.get_challenge(), *finality);
  }
  for (const auto& [round, entry] : follower_.get_proposals()) {
    const Vote& vote = entry->vote;
    if (entry->stage != ProposalPool::Stage::verified || vote.rank <= decided_rank_) continue;
    const std::optional<Status> status = follower_.apply_voting_rules(rules_, *entry);
    if (!status) continue;
    if (*status) unwritten_digests_.push_back(entry->digest);
    decided_rank_ = vote.rank;
  }
  write_record();
}

// Every later certificate of a view extends the block that was locked in it, so a higher rank of that lock adds
// nothing.
bool Acknowledger::needs_write() const {
  const VotingRecord& record = rules_.get_record();
  return !queued_record_ || queued_record_->locked_block != record.locked_block ||
         queued_record_->locked_rank.view != record.view;
}

void Acknowledger::write_record() {
  if (is_writing_ || unwritten_digests_.empty()) return;
  is_writing_ = true;
  std::optional<VotingRecord> record;
  if (needs_write()) record = queued_record_ = rules_.get_record();
  record_queue_.submit(
      [this, record = std::move(record)] {
        if (record) record_file_.write_record(*record);
      },
      [this, digests = std::exchange(unwritten_digests_, {})] {
        is_writing_ = false;
        digests_.insert(digests_.end(), digests.begin(), digests.end());
        if (digests_.size() > acknowledged_ballot_count_max) {
          digests_.erase(digests_.begin(), digests_.end() - acknowledged_ballot_count_max);
        }
        on_synced_();
        write_record();
      });
}

}  // namespace proofledger
