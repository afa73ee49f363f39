// Generates docs/test-vectors.json, and checks this implementation against it.

#include <gtest/gtest.h>

#include <boost/json/serialize.hpp>
#include <fstream>

#include "api/batch_json.hpp"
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
  std::map<std::string, json::array> sections{{"account_proofs", make_account_proof_vectors(source)},
                                              {"addresses", make_address_vectors()},
                                              {"amounts", make_amount_vectors()},
                                              {"format_2_transactions", make_format_2_vectors(chain.chain_id)},
                                              {"keys", make_key_vectors(chain.chain_id)},
                                              {"receipts", make_receipt_vectors(source)},
                                              {"registry_proofs", make_registry_proof_vectors(source)},
                                              {"transactions", make_transaction_vectors(source)}};
  sections.merge(make_id_vector_sections());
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

  json::array join_sections(std::string_view first_name, std::string_view second_name) const {
    json::array vectors = published.at(first_name).as_array();
    for (const json::value& vector : published.at(second_name).as_array()) vectors.push_back(vector);
    return vectors;
  }

  std::string published_text = read_text_file(TEST_VECTORS_PATH).value();
  json::value published = parse_json(published_text).value();
  std::shared_ptr<const ChainContext> genesis_chain =
      parse_genesis_json(json::serialize(published.at("genesis"))).and_then(create_chain_context).value();
};

TEST_F(TestVectors, PublishedFileIsCurrent) {
  EXPECT_TRUE(published_text == format_vector_file({})) << "run vectors_tests with PROOFLEDGER_UPDATE_VECTORS=1";
}

TEST_F(TestVectors, Format2TransactionsHaveThePublishedBytesAndValidSignatures) {
  for (const json::value& vector : published.at("format_2_transactions").as_array()) {
    const Bytes bytes = read_json<Bytes>(vector.at("bytes"), "bytes").value();
    const Transaction transaction = decode<Transaction>(bytes).value();
    EXPECT_TRUE(read_transaction_json(vector.at("transaction")).value() == transaction) << vector;
    EXPECT_TRUE(find_invalid_signatures({&transaction, 1}, genesis_chain->chain_id).empty()) << vector;
  }
}

TEST_F(TestVectors, EveryBitOfAFormat2TransactionIsSignedAndHashed) {
  for (const json::value& vector : published.at("format_2_transactions").as_array()) {
    const Bytes bytes = read_json<Bytes>(vector.at("bytes"), "bytes").value();
    for (size_t offset = 0; offset < bytes.size(); ++offset) {
      Bytes changed = bytes;
      changed[offset] ^= static_cast<uint8_t>(1U << (offset % 8));
      const Result<Transaction> transaction = decode<Transaction>(changed);
      if (!transaction) continue;
      EXPECT_EQ(encode(*transaction), changed);
      EXPECT_NE(write_json(hash_transaction(*transaction)), vector.at("hash")) << offset;
      EXPECT_EQ(find_invalid_signatures({&*transaction, 1}, genesis_chain->chain_id).size(), 1) << offset;
    }
  }
}

TEST_F(TestVectors, JsonRejectsFieldsThatTheFormatDoesNotSign) {
  const json::value format_1 = published.at("transactions").at(0).at("transaction");
  const json::value format_2 = published.at("format_2_transactions").at(1).at("transaction");
  const auto read_error = [](json::value transaction, const std::function<void(json::object&)>& modify) {
    modify(transaction.as_object());
    const Result<Transaction> result = read_transaction_json(transaction);
    return result ? "" : result.error().message;
  };
  EXPECT_EQ(read_error(format_1, [](json::object& fields) { fields["operation"].as_object()["currency"] = "USD"; }),
            "transaction.operation: currency requires format 2");
  EXPECT_EQ(read_error(format_1, [](json::object& fields) { fields["operation"] = {{"kind", "cancel_id"}}; }),
            "transaction.operation: cancel_id requires format 2");
  EXPECT_EQ(read_error(format_1, [&](json::object& fields) { fields["payment"] = format_2.at("payment"); }),
            "transaction.format must be 2 for a generation, payment or expiry_time_ms");
  EXPECT_EQ(read_error(format_2, [](json::object& fields) { fields["nonce"] = "1"; }),
            "transaction must have exactly one of nonce and payment");
  EXPECT_EQ(read_error(format_2, [](json::object& fields) { fields["operation"].as_object().erase("currency"); }),
            "transaction.operation: format 2 requires a currency for each amount");
}

TEST_F(TestVectors, ReceiptsHaveThePublishedValidity) {
  for (const json::value& vector : join_sections("receipts", "id_receipts")) {
    const auto [receipt, handovers] = parse_receipt_file(json::serialize(vector.at("receipt"))).value();
    const auto chain = verify_finality(vector, receipt.proof.finality, handovers);
    const bool is_valid = chain && verify_receipt(**chain, receipt);
    EXPECT_EQ(is_valid, vector.at("valid").as_bool()) << vector.at("name");
  }
}

TEST_F(TestVectors, AccountProofsHaveThePublishedValidity) {
  const std::vector<Handover> handovers = VectorChain().handovers;
  for (const json::value& vector : join_sections("account_proofs", "id_account_proofs")) {
    const auto [proof, finality] = read_account_proof_json(vector.at("account_proof")).value();
    const bool is_valid = verify_finality(vector, finality, handovers) &&
                          verify_account_proof(proof, finality.headers.front().state_root);
    EXPECT_EQ(is_valid, vector.at("valid").as_bool()) << vector.at("name");
  }
}

TEST_F(TestVectors, IdProofsHaveThePublishedValidity) {
  const Hash state_root =
      read_json<Hash>(published.at_pointer("/id_proofs/0/id_proof/finality/headers/0/state_root"), "").value();
  for (const json::value& vector : published.at("id_proofs").as_array()) {
    const IdProof proof = read_id_proof_json(vector.at("id_proof").at("proof")).value();
    EXPECT_EQ(get_error_code(verify_id_proof(proof, state_root)),
              vector.at("valid").as_bool() ? "ok" : "id_proof_invalid")
        << vector.at("name");
  }
}

// The forged proof claims that a paid id is unused. Its account has no section, so only its hash exposes it.
TEST_F(TestVectors, IdProofCannotPassALeafAsTheBaseHashOfAnAccountWithoutSections) {
  const Hash state_root =
      read_json<Hash>(published.at_pointer("/id_proofs/0/id_proof/finality/headers/0/state_root"), "").value();
  std::map<std::string, IdProof> proofs;
  for (const json::value& vector : published.at("id_proofs").as_array()) {
    proofs.emplace(vector.at("name").as_string().c_str(),
                   read_id_proof_json(vector.at("id_proof").at("proof")).value());
  }
  IdProof forged = proofs.at("leaf as the base hash");
  forged.account = proofs.at("account without a section").account.value();
  EXPECT_EQ(get_error_code(verify_id_proof(forged, state_root)), "id_proof_invalid");
}

}  // namespace
}  // namespace proofledger
