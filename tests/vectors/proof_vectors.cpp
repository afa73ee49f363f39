// Each invalid vector breaks one rule, and is signed again where that is needed to keep the others.

#include "chain/epoch_history.hpp"
#include "chain/json_codec.hpp"
#include "vectors/vector_chain.hpp"

namespace proofledger {
namespace {

class ReceiptVectors {
 public:
  explicit ReceiptVectors(const VectorChain& source) : source_(source) {
    add_operations();
    add_inclusion_errors();
    add_signer_sets();
    add_finality_cases();
    add_handover_cases();
    add_checkpoint_cases();
  }

  boost::json::array vectors;

 private:
  void add_vector(std::string_view name, bool is_valid, const ReceiptFile& file, const TestChain* pinned = nullptr) {
    boost::json::object vector{{"name", name}, {"valid", is_valid}};
    if (pinned != nullptr)
      vector["checkpoint"] = format_pinned_checkpoint(make_pinned_checkpoint(pinned->get_context()));
    vector["receipt"] = parse_json(format_receipt_file(file.receipt, file.handovers)).value();
    vectors.push_back(std::move(vector));
  }

  void add_modified(std::string_view name, bool is_valid, const std::function<void(Receipt&)>& modify) {
    Receipt receipt = source_.make_receipt(source_.chain, 0);
    modify(receipt);
    add_vector(name, is_valid, {receipt});
  }

  void add_invalid_proof(std::string_view name, const std::function<void(OutcomeProof&)>& modify) {
    add_modified(name, false, [&](Receipt& receipt) { modify(receipt.proof); });
  }

  void add_signed_vote(std::string_view name, const std::function<void(Vote&)>& modify) {
    add_invalid_proof(name, [&](OutcomeProof& proof) {
      modify(proof.finality.certificate.vote);
      proof.finality.certificate = source_.chain.make_quorum_certificate(proof.finality.certificate.vote);
    });
  }

  /// The modified record is the only one of a final block.
  void add_final_record(std::string_view name, bool is_valid, const std::function<void(OutcomeRecord&)>& modify) {
    add_modified(name, is_valid, [&](Receipt& receipt) {
      modify(receipt.proof.records.front());
      BlockHeader header = source_.block->header;
      header.outcome_count = 1;
      header.outcome_root = hash_outcome_records(receipt.proof.records).front();
      receipt.proof.siblings.clear();
      receipt.proof.finality = source_.chain.make_finality_proof({header});
    });
  }

  void add_operations() {
    for (uint32_t index = 0; index < source_.block->header.outcome_count; ++index) {
      const Receipt receipt = source_.make_receipt(source_.chain, index);
      add_vector(fmt::format("outcome {}, {}", index, get_outcome_name(receipt.proof.records[0].outcome)), true,
                 {receipt});
    }
    add_final_record("only outcome of its block", true, [](OutcomeRecord&) {});
    for (auto number = static_cast<int>(Outcome::account_limit_reached);
         number <= static_cast<int>(get_last_enumerator(Outcome())); ++number) {
      const auto outcome = static_cast<Outcome>(number);
      add_final_record(get_outcome_name(outcome), true, [&](OutcomeRecord& record) { record.outcome = outcome; });
    }
    add_final_record("record with another sender", false, [](OutcomeRecord& record) { ++record.sender; });
    add_final_record("record with another first nonce", false, [](OutcomeRecord& record) { ++record.first_nonce; });
    add_final_record("record with another last nonce", false, [](OutcomeRecord& record) { ++record.last_nonce; });
    add_modified("altered amount", false,
                 [](Receipt& receipt) { ++std::get<Transfer>(receipt.transaction.operation).amount; });
  }

  void add_inclusion_errors() {
    add_invalid_proof("altered outcome",
                      [](OutcomeProof& proof) { proof.records[0].outcome = Outcome::not_registrar; });
    add_invalid_proof("altered index", [](OutcomeProof& proof) { proof.indexes = {1}; });
    add_invalid_proof("index beyond the block", [](OutcomeProof& proof) { proof.indexes = {16}; });
    add_invalid_proof("missing sibling", [](OutcomeProof& proof) { proof.siblings.pop_back(); });
    add_invalid_proof("unused sibling", [](OutcomeProof& proof) { proof.siblings.emplace_back(); });
    add_invalid_proof("two records", [&](OutcomeProof& proof) {
      proof.indexes.push_back(1);
      proof.records.push_back(source_.block->outcomes.records[1]);
      proof.siblings.erase(proof.siblings.begin());
    });
  }

  void add_signer_sets() {
    const auto add_signers = [&](std::string_view name, bool is_valid, const std::vector<uint32_t>& signers) {
      add_modified(name, is_valid, [&](Receipt& receipt) {
        QuorumCertificate& certificate = receipt.proof.finality.certificate;
        certificate = source_.chain.make_quorum_certificate(certificate.vote, signers);
      });
    };
    add_signers("smallest quorum", true, {0, 1, 2, 3, 4, 5});
    add_signers("exactly two-thirds of the stake", false, {0, 1, 2, 3, 4});
    add_signers("seven of ten validators without a quorum of stake", false, {3, 4, 5, 6, 7, 8, 9});

    const auto add_aggregate = [&](std::string_view name, const std::function<void(AggregateSignature&)>& modify) {
      add_invalid_proof(name, [&](OutcomeProof& proof) { modify(proof.finality.certificate.aggregate); });
    };
    add_aggregate("bitmap without one signer", [](AggregateSignature& aggregate) { aggregate.signers.bits[0] ^= 1; });
    add_aggregate("bit beyond the last validator", [](AggregateSignature& aggregate) { aggregate.signers.insert(15); });
    add_aggregate("bitmap with an extra byte",
                  [](AggregateSignature& aggregate) { aggregate.signers.bits.push_back(0); });
    add_aggregate("signature at infinity", [](AggregateSignature& aggregate) { aggregate.signature = {{0xc0}}; });
    add_aggregate("signature that is no point", [](AggregateSignature& aggregate) { aggregate.signature = {}; });
  }

  void add_finality_cases() {
    const BlockHeader& header = source_.block->header;
    const std::vector<BlockHeader> children = make_test_headers(header, 2);
    const auto add_headers = [&](std::string_view name, bool is_valid, const std::vector<BlockHeader>& headers) {
      add_modified(name, is_valid,
                   [&](Receipt& receipt) { receipt.proof.finality = source_.chain.make_finality_proof(headers); });
    };
    add_headers("finalized by a descendant", true, {header, children[0], children[1]});
    add_headers("missing header", false, {header, children[1]});
    add_headers("child of another parent", false,
                {header, make_test_headers(make_test_headers(source_.chain.get_context().genesis_header, 1)[0], 1)[0]});
    add_headers("record in the second header", false, {source_.chain.get_context().genesis_header, header});
    add_invalid_proof("no header", [](OutcomeProof& proof) { proof.finality.headers.clear(); });
    add_invalid_proof("altered header", [](OutcomeProof& proof) { ++proof.finality.headers[0].timestamp_ms; });
    add_invalid_proof("altered vote", [](OutcomeProof& proof) { ++proof.finality.certificate.vote.rank.round; });
    add_invalid_proof("signed for another chain", [&](OutcomeProof& proof) {
      QuorumCertificate& certificate = proof.finality.certificate;
      certificate.aggregate = source_.chain.make_aggregate_signature(hash_vote(make_test_hash(1), certificate.vote));
    });
    add_signed_vote("justify from an earlier view", [](Vote& vote) { ++vote.rank.view; });
    add_signed_vote("view 0", [](Vote& vote) { vote.rank.view = vote.justify_rank.view = 0; });
    add_signed_vote("header is the tip but not the justify tip",
                    [&](Vote& vote) { vote.justify_tip = make_reference(source_.chain.get_context().genesis_header); });
    add_signed_vote("justify tip with another ordering id", [](Vote& vote) { vote.justify_tip.ordering_id = {}; });
  }

  void add_handover_cases() {
    const std::vector<Handover>& handovers = source_.handovers;
    const Receipt receipt = source_.make_receipt(source_.epoch_chains[1], 0);
    const auto add_handover = [&](std::string_view name, const std::function<void(Handover&)>& modify) {
      Handover handover = handovers[0];
      modify(handover);
      add_vector(name, false, {receipt, {handover}});
    };
    add_vector("after one hand-over", true, {receipt, {handovers[0]}});
    add_vector("after two hand-overs", true, {source_.make_receipt(source_.epoch_chains[2], 0), handovers});
    add_vector("missing hand-over", false, {receipt});
    add_vector("skipped hand-over", false, {source_.make_receipt(source_.epoch_chains[2], 0), {handovers[1]}});
    add_handover("altered delta", [](Handover& handover) { ++handover.delta.validators[1].member.value().stake; });
    add_handover("unordered delta",
                 [](Handover& handover) { std::swap(handover.delta.validators[0], handover.delta.validators[1]); });
    add_handover("hand-over signed by the new validators", [&](Handover& handover) {
      handover.finality = source_.epoch_chains[1].make_finality_proof(handover.finality.headers);
    });
    add_handover("hand-over with two headers", [&](Handover& handover) {
      const BlockHeader header = handover.finality.headers[0];
      handover.finality = source_.chain.make_finality_proof({header, make_test_headers(header, 1)[0]});
    });

    Receipt modified = receipt;
    modified.proof.finality.certificate.aggregate.signers.insert(5);
    add_vector("bit of a vacant slot", false, {modified, {handovers[0]}});
    modified.proof.finality = source_.chain.make_finality_proof(receipt.proof.finality.headers);
    add_vector("old validators sign past their hand-over", false, {modified, {handovers[0]}});
  }

  void add_checkpoint_cases() {
    const std::vector<TestChain>& chains = source_.epoch_chains;
    const ReceiptFile second_epoch{source_.make_receipt(chains[1], 0), {source_.handovers[0]}};
    add_vector("pinned at the genesis", true, second_epoch, chains.data());
    add_vector("pinned at its own epoch", true, second_epoch, &chains[1]);
    add_vector("before the checkpoint", false, second_epoch, &chains[2]);
    const Handover fork = source_.chain.make_handover(source_.block->header, {.validators = {{.index = 9}}});
    const ReceiptFile forked{source_.make_receipt(source_.chain.make_next_chain(fork), 0), {fork}};
    add_vector("fork that misses the checkpoint", false, forked, &chains[1]);
  }

  const VectorChain& source_;
};

}  // namespace

boost::json::array make_receipt_vectors(const VectorChain& source) {
  return ReceiptVectors(source).vectors;
}

boost::json::array make_account_proof_vectors(const VectorChain& source) {
  boost::json::array vectors;
  const auto add_vector = [&](
                              std::string_view name, bool is_valid, AccountId id,
                              const std::function<void(AccountProofAnswer&)>& modify = [](AccountProofAnswer&) {}) {
    AccountProofAnswer answer{source.ledger.committer->prove_finalized_account(id, /*first_nonce=*/Nonce{1} << 40),
                              source.chain.make_finality_proof({source.block->header})};
    modify(answer);
    vectors.push_back({{"name", name}, {"valid", is_valid}, {"account_proof", to_json(answer)}});
  };
  add_vector("registrar", true, 0);
  add_vector("used nonce ranges", true, 1);
  add_vector("currency without decimals", true, 4);
  add_vector("last account, opened in the block", true, 5);
  add_vector("after two hand-overs", true, 2, [&](AccountProofAnswer& answer) {
    answer.finality = source.make_receipt(source.epoch_chains[2], 0).proof.finality;
  });
  vectors.back().as_object()["handovers"] = to_json(source.handovers);
  add_vector("altered balance", false, 1, [](AccountProofAnswer& answer) { ++answer.proof.account.balance; });
  add_vector("omitted nonce range", false, 1,
             [](AccountProofAnswer& answer) { answer.proof.account.used_nonces.pop_back(); });
  add_vector("salt and nonce tree with omitted nonces", true, 3);
  add_vector("altered salt", false, 3, [](AccountProofAnswer& answer) { ++answer.proof.account.salt; });
  add_vector("range of the nonce tree not listed", false, 3,
             [](AccountProofAnswer& answer) { answer.proof.account.used_nonces.pop_back(); });
  add_vector("omitted nonces not listed", false, 3,
             [](AccountProofAnswer& answer) { answer.proof.account.omitted_nonces.clear(); });
  add_vector("next nonce differs from the nonce tree", false, 3,
             [](AccountProofAnswer& answer) { --answer.proof.account.next_nonce; });
  add_vector("altered nonce tree", false, 3, [](AccountProofAnswer& answer) {
    answer.proof.account.nonce_tree.back() ^= 1;
    std::ignore = list_tree_nonces(answer.proof.account);
  });
  add_vector("altered account id", false, 1, [](AccountProofAnswer& answer) { answer.proof.account_id = 0; });
  add_vector("altered account count", false, 1, [](AccountProofAnswer& answer) { ++answer.proof.account_count; });
  add_vector("altered vote", false, 1,
             [](AccountProofAnswer& answer) { ++answer.finality.certificate.vote.rank.round; });
  append_frozen_account_vectors(source, vectors);
  return vectors;
}

}  // namespace proofledger
