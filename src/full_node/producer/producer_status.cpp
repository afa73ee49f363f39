#include "producer/producer_node.hpp"

namespace proofledger {

NodeStatus ProducerNode::get_status() const {
  NodeStatus status;
  consensus_->add_status(status);
  queries_.add_status(status);
  const uint64_t time_ms = get_median_time_ms();
  proving_.add_status(status, time_ms);
  stage_timer_.add_status(status);
  storage_.add_status(status, queries_.is_ready());
  holder_.add_status(status);
  sequencer_.add_status(status);
  replica_.add_status(status, time_ms);
  status.numbers["replica_count"] = replica_feed_.get_replica_count();
  status.numbers["payments_suspended"] = pipeline_.get_executor().get_finalized_registry().are_payments_suspended();
  status.numbers["starting"] = is_starting_;
  status.numbers["idle_block_interval_ms"] = options_.producer.idle_block_interval / 1ms;
  status.numbers["stake_total"] = context_.chain->total_stake;
  status.numbers["attesting"] = holder_.can_attest() && storage_.has_history();
  status.numbers["attesting_new_blocks"] = holder_.can_attest();
  status.numbers["degraded"] = degradation_.is_degraded();
  status.numbers["excess_delay_ms"] = degradation_.get_average_delay() / 1ms;
  status.numbers["available_height"] = queries_.get_pending_height();
  status.numbers["unproven_transfers"] =
      pipeline_.count_transactions() - pipeline_.count_transactions(proving_.get_proven_height());
  return status;
}

bool ProducerNode::has_all_links() const {
  NodeStatus status;
  // Lists the validators without a counted vote as absent.
  consensus_->add_status(status);
  holder_.add_status(status);
  return status.absent_members.empty() && proving_.list_absent_provers().empty();
}

}  // namespace proofledger
