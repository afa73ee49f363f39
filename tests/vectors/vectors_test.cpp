// Generates docs/test-vectors.json, and checks this implementation against it.

#include <gtest/gtest.h>

#include <boost/json/serialize.hpp>
#include <fstream>

#include "chain/epoch_history.hpp"
#include "chain/json_codec.hpp"
#include "client/receipt_verification.hpp"
#include "files/text_file.hpp"
#include "ledger/address.hpp"
#include "ledger/amount.hpp"
#include "vectors/vector_chain.hpp"

namespace proofledger {
namespace {

namespace json = boost::json;

json::array make_transaction_vectors(const VectorChain& source) {
  json::array vectors;
  for (const Transaction& transaction : source.transactions) {
    vectors.push_back({{"seed", format_hex(make_vector_wallet_seed(transaction.sender))},
                       {"hash", format_hex(hash_transaction(transaction))},
                       {"transaction", to_json(transaction)}});
  }
  return vectors;
}

json::array make_address_vectors() {
  json::array vectors;
  for (const char* text : {"0", "42", "4294967295", "pl-0000000042-1135", "pl-0000000024-1135", "pl-0000000042-1136",
                           "pl-42-1135", "4294967296", "-1", "+1", "1e3", " 1", "1\n", ""}) {
    json::object vector{{"text", text}};
    if (const auto id = parse_address(text)) vector.insert({{"account_id", *id}, {"canonical", format_address(*id)}});
    vectors.push_back(std::move(vector));
  }
  return vectors;
}

json::array make_amount_vectors() {
  json::array vectors;
  for (const uint8_t decimal_count : {uint8_t{0}, uint8_t{2}}) {
    for (const char* text : {"0", "12", "012.5", "0.07", "1.005", "1.", ".5", "1,50", "-1", "1e3", " 1", "",
                             "92233720368547758.07", "92233720368547758.08", "9223372036854775807"}) {
      json::object vector{{"text", text}, {"decimal_count", decimal_count}};
      if (const auto amount = parse_amount(text, decimal_count)) {
        vector.insert({{"minor_units", std::to_string(*amount)}, {"canonical", format_amount(*amount, decimal_count)}});
      }
      vectors.push_back(std::move(vector));
    }
  }
  return vectors;
}

/// Writes one vector on each line, so that a change has a readable difference.
std::string format_vector_file(const VectorChain& source) {
  const ChainContext& chain = source.chain.get_context();
  const std::map<std::string, json::array> sections{{"account_proofs", make_account_proof_vectors(source)},
                                                    {"addresses", make_address_vectors()},
                                                    {"amounts", make_amount_vectors()},
                                                    {"receipts", make_receipt_vectors(source)},
                                                    {"registry_proofs", make_registry_proof_vectors(source)},
                                                    {"transactions", make_transaction_vectors(source)}};
  std::string text = fmt::format("{{\"chain_id\":\"{}\",\n\"genesis\":{}", format_hex(chain.chain_id),
                                 json::serialize(parse_json(format_genesis_json(chain.genesis)).value()));
  for (const auto& [name, vectors] : sections) {
    text += fmt::format(",\n\"{}\":[", name);
    for (const json::value& vector : vectors)
      text += (&vector == vectors.begin() ? "\n" : ",\n") + json::serialize(vector);
    text += "]";
  }
  return text + "}\n";
}

class TestVectors : public testing::Test {
 protected:
  static void SetUpTestSuite() {
    // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread runs yet.
    if (std::getenv("PROOFLEDGER_UPDATE_VECTORS") != nullptr)
      std::ofstream(TEST_VECTORS_PATH) << format_vector_file({});
  }

  /// Returns the context of the epoch that finalized `proof`.
  Result<std::shared_ptr<const ChainContext>> verify_finality(const json::value& vector, const FinalityProof& proof,
                                                              std::span<const Handover> handovers) const {
    std::optional<PinnedCheckpoint> checkpoint;
    if (const json::value* text = vector.as_object().if_contains("checkpoint")) {
      checkpoint = parse_pinned_checkpoint(text->as_string()).value();
    }
    EpochHistory history(genesis_chain, checkpoint);
    PROOFLEDGER_RETURN_IF_ERROR(history.add_handovers(handovers));
    PROOFLEDGER_RETURN_IF_ERROR(verify_finality_linkage(proof));
    PROOFLEDGER_RETURN_IF_ERROR(history.verify_certificate(proof.certificate));
    return history.find_chain(proof.certificate.vote.epoch);
  }

  std::string published_text = read_text_file(TEST_VECTORS_PATH).value();
  json::value published = parse_json(published_text).value();
  std::shared_ptr<const ChainContext> genesis_chain =
      parse_genesis_json(json::serialize(published.at("genesis"))).and_then(create_chain_context).value();
};

TEST_F(TestVectors, PublishedFileIsCurrent) {
  EXPECT_TRUE(published_text == format_vector_file({})) << "run vectors_tests with PROOFLEDGER_UPDATE_VECTORS=1";
}

TEST_F(TestVectors, ReceiptsHaveThePublishedValidity) {
  for (const json::value& vector : published.at("receipts").as_array()) {
    const auto [receipt, handovers] = parse_receipt_file(json::serialize(vector.at("receipt"))).value();
    const auto chain = verify_finality(vector, receipt.proof.finality, handovers);
    const bool is_valid = chain && verify_receipt(**chain, receipt);
    EXPECT_EQ(is_valid, vector.at("valid").as_bool()) << vector.at("name");
  }
}

TEST_F(TestVectors, AccountProofsHaveThePublishedValidity) {
  const std::vector<Handover> handovers = VectorChain().handovers;
  for (const json::value& vector : published.at("account_proofs").as_array()) {
    const auto [proof, finality] = read_account_proof_json(vector.at("account_proof")).value();
    const bool is_valid = verify_finality(vector, finality, handovers) &&
                          verify_account_proof(proof, finality.headers.front().state_root);
    EXPECT_EQ(is_valid, vector.at("valid").as_bool()) << vector.at("name");
  }
}

}  // namespace
}  // namespace proofledger
