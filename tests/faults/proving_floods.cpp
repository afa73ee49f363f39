// Producers that fill the queues and tables of the proving pipeline with useless work.

#include "faults/faults.hpp"
#include "faults/forwarding_transport.hpp"
#include "ledger/state_hash.hpp"
#include "proof/job_size.hpp"
#include "prover/messages.hpp"
#include "proving/messages.hpp"

namespace proofledger {
namespace {

class JobFlooder final : public ForwardingTransport {
 public:
  JobFlooder(const FaultContext& context, uint32_t segment_size)
      : ForwardingTransport(context.runtime.transport), scheduler_(context.runtime.scheduler) {
    Transaction transaction;
    sign_transaction(transaction, context.chain.chain_id, SigningKey(context.key_seed));
    witness_.transactions.assign(segment_size, transaction);
    witness_.descriptor.height = 1;
    witness_.descriptor.transaction_count = block_transaction_count_max;
    witness_.parent_header.epoch = context.chain.membership.epoch;
    witness_.parent_header.state_root = hash_state_root(0, Hash(), std::nullopt);
    witness_.parent_header.next_membership_hash = witness_.next_membership_hash = context.chain.membership_hash;
  }

  Status on_message(NodeId peer, Channel channel, ByteSpan message) override {
    if (peer.role == NodeRole::prover && channel == Channel::proving) {
      const auto result = decode_alternative<ProverResponse, JobResult>(message);
      if (result && result->job_id >= first_job_id) {
        send_jobs(peer, 1);
        return {};
      }
      if (const auto capacity = decode_alternative<ProverResponse, ProverCapacity>(message)) {
        scheduler_.schedule(start_delay, [=, this] { send_jobs(peer, 2 * capacity->thread_count); });
      }
    }
    return ForwardingTransport::on_message(peer, channel, message);
  }

 private:
  /// Above the ids of the producer's own jobs.
  static constexpr uint64_t first_job_id = uint64_t{1} << 63;
  /// Bounds the traffic to a prover that closes the link after each job.
  static constexpr Duration start_delay = 1s;

  void send_jobs(NodeId prover, uint32_t job_count) {
    for (; job_count > 0; --job_count) {
      ForwardingTransport::send(prover, Channel::proving,
                                encode_shared<ProverRequest>(JobRequest{next_job_id_++, witness_}));
    }
  }

  Scheduler& scheduler_;
  SegmentWitness witness_;
  uint64_t next_job_id_ = first_job_id;
};

class LeaseFlooder final : public ForwardingTransport {
 public:
  explicit LeaseFlooder(const FaultContext& context)
      : ForwardingTransport(context.runtime.transport), chain_(context.chain) {}

  bool send(NodeId peer, Channel channel, SharedBytes message) override {
    if (channel != Channel::proving) return ForwardingTransport::send(peer, channel, std::move(message));
    auto grant =
        peer.role == NodeRole::producer ? decode_alternative<ProvingMessage, LeaseGrant>(*message) : std::nullopt;
    if (!grant || std::exchange(flooded_views_[peer], grant->view) == grant->view) return true;
    grant->leases.clear();
    for (uint32_t begin = 1; begin <= lease_count_per_producer; ++begin) {
      for (const uint32_t index : chain_.leader_candidates) {
        grant->leases.push_back({{begin, block_transaction_count_max}, index});
      }
    }
    return ForwardingTransport::send(peer, channel, encode_shared<ProvingMessage>(std::move(*grant)));
  }

 private:
  static constexpr uint32_t lease_count_per_producer = 5000;

  const ChainContext& chain_;
  std::map<NodeId, View> flooded_views_;
};

}  // namespace

std::unique_ptr<Transport> create_job_flooder(const FaultContext& context) {
  return std::make_unique<JobFlooder>(context, compute_segment_size_max(context.chain.genesis.proof_profile));
}

std::unique_ptr<Transport> create_oversized_job_sender(const FaultContext& context) {
  return std::make_unique<JobFlooder>(context, block_transaction_count_max / 8);
}

std::unique_ptr<Transport> create_lease_flooder(const FaultContext& context) {
  return std::make_unique<LeaseFlooder>(context);
}

}  // namespace proofledger
