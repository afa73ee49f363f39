#include "queries/final_blocks.hpp"

#include <algorithm>

namespace proofledger {
namespace {

/// With all their transactions and the longest finality proof, this many records take about 11 MiB.
constexpr size_t notice_record_count_max = 32768;

}  // namespace

FinalBlock make_final_block(const CommittedBlockPtr& committed) {
  return {committed->executed->block, {committed, &committed->outcomes}};
}

OutcomeProof create_outcome_proof(const OutcomeSource& block, const FinalityProof& finality,
                                  std::vector<uint32_t> indexes) {
  OutcomeProof proof{.indexes = std::move(indexes), .finality = finality};
  proof.records.reserve(proof.indexes.size());
  for (const uint32_t index : proof.indexes) proof.records.push_back(block.get_record(index));
  proof.siblings = block.create_multiproof(proof.indexes);
  return proof;
}

void add_receipt_notices(const OutcomeSource& block, const FinalityProof& finality,
                         std::vector<ReceiptRequest> requests, ResponseBatch& responses) {
  std::ranges::sort(requests, {}, &ReceiptRequest::record_index);
  for (auto request = requests.begin(); request != requests.end();) {
    std::vector<uint32_t> indexes;
    ReceiptNotice notice;
    while (request != requests.end() && indexes.size() < notice_record_count_max) {
      const uint32_t index = indexes.emplace_back(request->record_index);
      bool has_other_hash = false;
      for (; request != requests.end() && request->record_index == index; ++request) {
        has_other_hash |= request->transaction.hash != block.get_record(index).transaction_hash;
      }
      if (has_other_hash) notice.other_transactions.push_back(block.get_transaction(index));
    }
    notice.proof = create_outcome_proof(block, finality, std::move(indexes));
    responses.messages.push_back(encode_response(std::move(notice)));
  }
}

FinalBlockReader::FinalBlockReader(const ClientService::Dependencies& dependencies)
    : dependencies_(dependencies),
      stores_{dependencies.header_store, dependencies.block_store, dependencies.outcome_index,
              [this](const BlockKey& key) {
                const std::scoped_lock lock(mutex_);
                if (std::ranges::count(unreadable_blocks_, key) == 0) unreadable_blocks_.push_back(key);
              }},
      timestamps_(dependencies.runtime.file_system, dependencies.data_directory / "timestamps", dependencies.chain,
                  dependencies.header_store, dependencies.block_store) {}

QueryError FinalBlockReader::make_query_error(const Error& error) const {
  QueryError query_error{error.code, error.message, error.code != "invalid_query" && error.code != "answer_too_large"};
  // The header store names the archives itself.
  if (error.code != "pruned" || error.message.find("; ask ") != std::string::npos) return query_error;
  query_error.message += "; " + dependencies_.header_store.get_pruned_hint();
  return query_error;
}

void FinalBlockReader::request_repairs() {
  std::unique_lock lock(mutex_);
  const std::vector<BlockKey> keys = std::exchange(unreadable_blocks_, {});
  lock.unlock();
  for (const BlockKey& key : keys) dependencies_.host.request_repair(key);
}

}  // namespace proofledger
