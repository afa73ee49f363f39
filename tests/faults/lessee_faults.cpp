// Producers that accept proving leases, but deliver no usable proof.

#include "faults/faults.hpp"
#include "faults/forwarding_transport.hpp"
#include "ledger/state_hash.hpp"
#include "prover/messages.hpp"
#include "proving/messages.hpp"

namespace proofledger {
namespace {

/// Distinguishes the fault's jobs from the producer's own.
constexpr uint64_t invented_job_flag = uint64_t{1} << 63;

/// Changes one balance, and a supply and the issuers if it can. At a block boundary the prover compares the root with
/// the parent, so that is changed too.
void invent_state(SegmentWitness& witness) {
  witness.accounts.front().balance ^= 1;
  if (witness.registry) {
    Currency& currency = witness.registry->currencies.front();
    ++currency.supply;
    witness.registry->sequence = std::max<uint64_t>(witness.registry->sequence, 1);
    const AccountId issuer =
        witness.transactions.empty() ? witness.account_ids.front() : witness.transactions.front().sender;
    witness.registry->roles = {{Role::issuer, issuer, currency.code}};
    witness.registry_hash = hash_registry(*witness.registry);
  }
  if (witness.data_frontier.leaf_count != 0) return;
  NonceTable nonce_table;
  std::vector<AccountRecord> records;
  std::vector<PublicKey> keys;
  for (const Account& account : witness.accounts) {
    records.push_back(nonce_table.create_record(account));
    keys.push_back(account.key);
  }
  const std::vector<Hash> leaves = hash_account_records(keys, records, nonce_table);
  const auto root =
      compute_multiproof_root({witness.account_count, witness.account_ids, leaves, witness.state_siblings});
  witness.parent_header.state_root = hash_state_root(witness.account_count, root.value(), witness.registry_hash);
}

class StateInventor final : public ForwardingTransport {
 public:
  explicit StateInventor(const FaultContext& context)
      : ForwardingTransport(context.runtime.transport), chain_(context.chain) {}

  bool send(NodeId peer, Channel channel, SharedBytes message) override {
    if (peer.role == NodeRole::prover) {
      request_invented_proof(peer, *message);
    } else if (channel == Channel::proving && has_alternative_tag<ProvingMessage, ProofAnnouncement>(*message)) {
      return true;
    }
    return ForwardingTransport::send(peer, channel, std::move(message));
  }

  Status on_message(NodeId peer, Channel channel, ByteSpan message) override {
    const auto job =
        peer.role == NodeRole::prover ? decode_alternative<ProverResponse, JobResult>(message) : std::nullopt;
    if (!job || (job->job_id & invented_job_flag) == 0) return ForwardingTransport::on_message(peer, channel, message);
    if (const auto* proof = std::get_if<Proof>(&job->result)) {
      const SharedBytes announcement = encode_shared<ProvingMessage>(ProofAnnouncement{*proof});
      for (const uint32_t index : chain_.leader_candidates) {
        ForwardingTransport::send(make_producer_id(index), Channel::proving, announcement);
      }
    }
    return {};
  }

 private:
  void request_invented_proof(NodeId prover, ByteSpan message) {
    auto request = decode_alternative<ProverRequest, JobRequest>(message);
    auto* witness = request ? std::get_if<SegmentWitness>(&request->input) : nullptr;
    if (witness == nullptr || witness->accounts.empty()) return;
    invent_state(*witness);
    request->job_id |= invented_job_flag;
    ForwardingTransport::send(prover, Channel::proving, encode_shared<ProverRequest>(std::move(*request)));
  }

  const ChainContext& chain_;
};

class LeaseIgnorer final : public ForwardingTransport {
 public:
  using ForwardingTransport::ForwardingTransport;

  Status on_message(NodeId peer, Channel channel, ByteSpan message) override {
    const bool is_grant = peer.role == NodeRole::producer && channel == Channel::proving &&
                          has_alternative_tag<ProvingMessage, LeaseGrant>(message);
    return is_grant ? Status() : ForwardingTransport::on_message(peer, channel, message);
  }
};

}  // namespace

std::unique_ptr<Transport> create_state_inventor(const FaultContext& context) {
  return std::make_unique<StateInventor>(context);
}

std::unique_ptr<Transport> create_lease_ignorer(const FaultContext& context) {
  return std::make_unique<LeaseIgnorer>(context.runtime.transport);
}

}  // namespace proofledger
