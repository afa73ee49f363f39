#include "http_api/key_lookup.hpp"

#include "api/unmatched_payments.hpp"
#include "sessions/status_read.hpp"

namespace proofledger {

KeyLookup::KeyLookup(std::vector<PaymentRequest> requests, ProofScope proof_scope)
    : proof_scope_(proof_scope),
      key_rows_(list_key_rows(requests)),
      id_lookup_(std::make_shared<PaymentLookup>(std::move(requests), proof_scope)) {}

std::vector<KeyLookup::KeyRow> KeyLookup::list_key_rows(std::span<const PaymentRequest> requests) {
  std::vector<KeyRow> rows;
  for (size_t index = 0; index < requests.size(); ++index) {
    const auto& [account_id, id, operation, key] = requests[index];
    if (!key) continue;
    rows.push_back({index,
                    {account_id, derive_reference_id(derive_key_reference(*key)), operation},
                    derive_tag_id(derive_key_tag(*key))});
  }
  return rows;
}

void KeyLookup::send_queries(HttpExchange& exchange, const Callback& on_done) {
  id_lookup_->send_queries(exchange, [this, &exchange, on_done] {
    if (id_lookup_->get_error()) return on_done();
    std::map<AccountId, bool> has_records;
    std::erase_if(key_rows_, [&](const KeyRow& row) {
      const auto [entry, is_new] = has_records.try_emplace(row.reference_request.account_id);
      if (is_new)
        entry->second =
            may_have_import_records(exchange.get_service().get_executor().find_finalized_account(entry->first));
      return !entry->second;
    });
    std::vector<PaymentRequest> requests;
    for (KeyRow& row : key_rows_) {
      const AccountId account_id = row.reference_request.account_id;
      requests.push_back(std::move(row.reference_request));
      requests.push_back({account_id, row.tag_id});
    }
    record_lookup_ = std::make_shared<PaymentLookup>(std::move(requests), proof_scope_);
    record_lookup_->send_queries(exchange, on_done);
  });
}

const std::optional<QueryError>& KeyLookup::get_error() const {
  return (record_lookup_ ? record_lookup_ : id_lookup_)->get_error();
}

BatchResult KeyLookup::make_result(Height finalized_height) {
  BatchResult result{.finalized_height = finalized_height};
  for (std::optional<RowResult>& row : id_lookup_->take_rows(result)) result.rows.push_back(std::move(row).value());
  std::vector<std::optional<RowResult>> records = record_lookup_->take_rows(result);
  auto next_record = records.begin();
  for (const KeyRow& key_row : key_rows_) {
    RowResult& by_reference = (next_record++)->value();
    const RowResult& by_tag = (next_record++)->value();
    RowResult& row = result.rows[key_row.index];
    if (row.status.state != TransactionState::unknown) continue;
    if (by_reference.status.receipt_index) {
      row = std::move(by_reference);
    } else {
      row.payment.value().is_ambiguous = by_tag.status.receipt_index.has_value();
    }
  }
  remove_unused_proofs(result);
  return result;
}

}  // namespace proofledger
