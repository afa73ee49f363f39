#pragma once

// Reads a customer credit transfer initiation, pain.001, from version 3 on. It checks every element that decides a
// payment, and does not validate the others, such as names and postal addresses.

#include "chain/genesis.hpp"
#include "csv/csv_reader.hpp"
#include "ledger/transaction.hpp"

namespace proofledger {

struct CreditTransferIds {
  std::string end_to_end_id;
  /// These two may be empty.
  std::string instruction_id;
  std::string uetr;
};

/// One CdtTrfTxInf.
struct CreditTransfer {
  uint64_t line_number = 0;
  CreditTransferIds ids;
  /// PmtInfId.
  std::string_view group_id;
  /// CdtrAcct/Id/Othr/Id.
  std::string creditor_account;
  Amount amount = 0;
  /// The unstructured texts or, without any, the creditor's references, separated by spaces.
  std::string remittance_text;
};

/// One PmtInf.
struct PaymentGroup {
  std::string id;
  uint32_t transfer_count = 0;
};

struct CreditTransferMessage {
  /// Such as "pain.001.001.09".
  std::string name;
  std::string id;
  /// NbOfTxs and CtrlSum, which the transfers match.
  uint32_t transfer_count = 0;
  std::optional<Amount> control_sum;
  /// The latest ReqdExctnDt, as written and in seconds since the Unix epoch.
  std::string execution_date;
  int64_t execution_time = INT64_MIN;
  /// In order, so each has the next transfer_count transfers.
  std::vector<PaymentGroup> groups;
};

/// What every payment of the message must have.
struct CreditTransferRules {
  AccountId debtor = 0;
  Currency currency;
  /// Instructions to a bank are errors unless their element is named here, since they may change a payment.
  CsvFields ignored_elements;
  uint32_t transfer_count_max = UINT32_MAX;
};

/// Streams errors.get_path(), and passes each valid transfer to `on_transfer`. Invalid ones, and control values that do
/// not match, go to `errors`. Only an error that prevents further reading is returned.
Result<CreditTransferMessage> read_credit_transfers(const CreditTransferRules& rules, RowErrors& errors,
                                                    const std::function<void(const CreditTransfer&)>& on_transfer);

}  // namespace proofledger
