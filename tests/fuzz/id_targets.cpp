// Proofs and witnesses of a ledger with ids. What they show must be true, whatever a producer changes in them.

#include <boost/json/serialize.hpp>

#include "api/json.hpp"
#include "chain/json_codec.hpp"
#include "fuzz/targets.hpp"
#include "support/test_ledger.hpp"

namespace proofledger {
namespace {

constexpr uint32_t key_count = 30;

/// In the final block 1, wallet 0 has paid or failed each key. Block 2 sends attempts 0 and 1 of some.
struct IdLedger {
  IdLedger() {
    std::vector<Transaction> transactions;
    transactions.reserve(key_count);
    for (uint32_t index = 0; index < key_count; ++index) transactions.push_back(sign_payment(index, 0));
    ledger.append_block(transactions);
    state_root = ledger.committer->commit_block(1)->header.state_root;
    ledger.finalize(1);
    ledger.append_block({sign_payment(0, 0), sign_payment(0, 1), sign_payment(1, 1), sign_payment(key_count, 0)});
    witness = ledger.committer->build_witness({2, 0, 4});
    statement = replay_segment(chain.get_context(), witness).value();
  }

  PaymentAttempt make_attempt(uint32_t index, uint16_t attempt = 0) const {
    return make_test_payment(chain.get_context().chain_id, 0, fmt::format("{}/fee", index), attempt);
  }

  Transaction sign_payment(uint32_t index, uint16_t attempt) const {
    const Transfer transfer{1, index % 2 == 0 && attempt == 0 ? amount_max : 1};
    return sign_test_format_2(chain.get_context().chain_id,
                              {.expiry_height = 9, .operation = transfer, .payment = make_attempt(index, attempt)});
  }

  std::vector<Account> accounts = set_test_mode(make_test_accounts(3), AccountMode::ids);
  TestChain chain{make_test_chain_options(accounts)};
  TestLedger ledger{chain.get_context(), accounts};
  Hash state_root;
  SegmentWitness witness;
  Statement statement;
};

const IdLedger& get_ledger() {
  static const IdLedger ledger;
  return ledger;
}

std::vector<IdProof> make_proofs() {
  const IdLedger& source = get_ledger();
  const std::array ids{source.make_attempt(0).id, source.make_attempt(1).id, source.make_attempt(key_count).id};
  return {source.ledger.committer->prove_finalized_ids(0, ids), source.ledger.committer->prove_finalized_ids(1, ids)};
}

bool run_proof(const IdProof& proof) {
  if (!verify_id_proof(proof, get_ledger().state_root)) return false;
  for (const IdStatus& status : proof.statuses) {
    PROOFLEDGER_ASSERT(status == get_ledger().ledger.executor->find_finalized_id_status(proof.account_id, status.id),
                       "a valid IdProof has a false status");
  }
  return true;
}

std::vector<Bytes> make_proof_texts() {
  std::vector<Bytes> texts;
  for (const IdProof& proof : make_proofs()) {
    const std::string text = boost::json::serialize(to_json(proof));
    texts.emplace_back(text.begin(), text.end());
  }
  return texts;
}

bool run_proof_text(ByteSpan input) {
  const Result<IdProof> proof = parse_json(as_string_view(input)).and_then(read_id_proof_json);
  return proof && run_proof(*proof);
}

bool run_witness(const SegmentWitness& witness) {
  const IdLedger& source = get_ledger();
  if (witness.transactions.size() >= 2) std::ignore = split_witness(source.chain.get_context(), witness, 2);
  const Result<Statement> statement = replay_segment(source.chain.get_context(), witness);
  if (!statement) return false;
  const bool has_honest_input = statement->begin == source.statement.begin &&
                                witness.descriptor == source.witness.descriptor &&
                                witness.transactions == source.witness.transactions;
  PROOFLEDGER_ASSERT(!has_honest_input || *statement == source.statement,
                     "two witnesses of one block differ in result");
  return true;
}

}  // namespace

std::vector<FuzzTarget> list_id_targets() {
  return {
      make_value_target<IdProof>("id_proof", make_proofs, run_proof),
      make_id_download_target(),
      {"id_proof_json", make_proof_texts, run_proof_text},
      make_value_target<SegmentWitness>("id_witness", [] { return std::vector{get_ledger().witness}; }, run_witness)};
}

}  // namespace proofledger
