#pragma once

// The JSON forms of the client API and of receipt files; docs/openapi.yaml has their schemas. Parsing checks the form
// only, never a signature or proof. Errors have the code "json_invalid" and name the offending field.

#include <boost/json/value.hpp>

#include "api/messages.hpp"
#include "chain/handover.hpp"
#include "ledger/id_proof.hpp"

namespace proofledger {

boost::json::value to_json(const Transaction& transaction);
boost::json::value to_json(const Receipt& receipt);
boost::json::value to_json(const Account& account);
boost::json::value to_json(const AccountProofAnswer& answer);
boost::json::value to_json(const IdProof& proof);
boost::json::value to_json(const RegistryAnswer& answer);
boost::json::value to_json(const HeadAnswer& answer);
boost::json::value to_json(const std::vector<Handover>& handovers);

Result<Transaction> parse_transaction_json(std::string_view text);
Result<Receipt> read_receipt_json(const boost::json::value& json);
Result<AccountProofAnswer> read_account_proof_json(const boost::json::value& json);
Result<AccountProof> read_state_proof_json(const boost::json::value& json);
Result<FinalityProof> read_finality_json(const boost::json::value& json);
Result<IdProof> read_id_proof_json(const boost::json::value& json);

/// Verifies against the genesis alone.
struct ReceiptFile {
  Receipt receipt;
  /// From epoch 0 to the epoch of the receipt's certificate.
  std::vector<Handover> handovers;
};

/// Returns the text of a receipt file: the receipt's JSON form with a format version and the hand-overs.
std::string format_receipt_file(const Receipt& receipt, const std::vector<Handover>& handovers);
Result<ReceiptFile> parse_receipt_file(std::string_view text);

}  // namespace proofledger
