#include "availability/answer_quorums.hpp"
#include "producer/producer_node.hpp"

namespace proofledger {

NodeStatus ProducerNode::get_status() const {
  NodeStatus status;
  consensus_->add_status(status);
  clients_->add_status(status);
  const uint64_t time_ms = ordering_.get_context().clock.get_median_time_ms();
  proving_.add_status(status, time_ms);
  stage_timer_.add_status(status);
  recovery_.add_status(status);
  conflicts_.add_status(status);
  add_holder_status(status);
  const bool has_history = recovery_.get_history_state() == HistoryState::complete;
  status.is_ready = is_ready() && has_history;
  status.is_restoring_history = is_ready() && !has_history;
  status.numbers["finalized_height"] = pipeline_.get_finalized_height();
  uint64_t& age_ms = status.numbers["finalized_height_age_ms"];
  age_ms = (holder_.get_time() - finality_time_) / 1ms;
  // A restart does not end a stall. Until this process sees a new block become final, the block's own time counts.
  if (const Height height = pipeline_.get_finalized_height();
      height > 0 && height >= final_headers_.get_final_height() && height <= catch_up_height_.value_or(height)) {
    age_ms = std::max(age_ms, time_ms - std::min(time_ms, pipeline_.find_header(height)->timestamp_ms));
  }
  status.numbers["starting"] = is_starting_;
  status.numbers["idle_block_interval_ms"] = options_.producer.idle_block_interval / 1ms;
  status.numbers["stake_total"] = holder_.chain->total_stake;
  status.numbers["unproven_transfers_max"] = ordering_.get_context().tail_size_max;
  status.numbers["admission_window_transfers"] = ordering_.get_window_size();
  status.numbers["attesting"] = can_attest() && has_history;
  status.numbers["attesting_new_blocks"] = can_attest();
  status.numbers["degraded"] = degradation_.is_degraded();
  status.numbers["excess_delay_ms"] = degradation_.get_average_delay() / 1ms;
  status.numbers["committed_height"] = pipeline_.get_committed_height();
  status.numbers["available_height"] = pending_height_;
  status.numbers["executed_height"] = pipeline_.get_executed_height();
  status.numbers["skipped_snapshots_total"] = snapshots_.get_skipped_count();
  status.numbers["unproven_transfers"] =
      pipeline_.count_transactions() - pipeline_.count_transactions(proving_.get_proven_height());
  status.numbers["unfinalized_transfers"] = pipeline_.count_transactions();
  status.numbers["unordered_transfers"] = ordering_.get_pooled_transaction_count();
  status.numbers["finalized_transfers_total"] = finalized_transaction_count_;
  status.numbers["generation"] = pipeline_.get_executor().get_finalized_registry().get_generation();
  status.numbers["generation_pending"] = ordering_.get_generation_guard().is_pending();
  status.numbers["dropped_blocks_total"] = rolled_back_block_count_;
  return status;
}

bool ProducerNode::has_all_links() const {
  NodeStatus status;
  // Lists the validators without a counted vote as absent.
  consensus_->add_status(status);
  add_holder_status(status);
  return status.absent_members.empty() && proving_.list_absent_provers().empty();
}

void ProducerNode::add_holder_status(NodeStatus& status) const {
  const Membership& membership = holder_.chain->membership;
  uint64_t& holder_count = status.numbers["holder_count"];
  uint64_t& live_count = status.numbers["live_holder_count"];
  for (uint32_t index = 0; index < membership.producers.size(); ++index) {
    if (membership.producers[index].is_vacant()) continue;
    ++holder_count;
    if (membership.producers[index].is_archive) status.node_lists["archives"].push_back(make_producer_id(index));
    if (peers_.is_live(index)) {
      ++live_count;
    } else {
      status.absent_members.push_back({make_producer_id(index)});
    }
  }
  std::vector<NodeId>& faulty_producers = status.node_lists["faulty_producers"];
  for (const auto& [index, evidence] : ordering_.get_evidence_store().get_evidence()) {
    if (std::ranges::count(faulty_producers, make_producer_id(index)) == 0)
      faulty_producers.push_back(make_producer_id(index));
  }
  status.numbers["faulty_producer_count"] = faulty_producers.size();
  const AnswerQuorums quorums = compute_answer_quorums(membership);
  status.numbers["answer_holder_count_min"] = std::max(quorums.release_count, quorums.read_count);
  status.numbers["custody_signer_count_min"] = membership.custody_policy.signer_count_min;
  status.numbers["custody_satisfiable"] = ordering_.get_context().custody.can_live_holders_certify();
}

}  // namespace proofledger
