#include "queries/lookup_job.hpp"

#include <set>

namespace proofledger {
namespace {

constexpr size_t answer_size_max = message_size_max / 2;

/// Scans the blocks instead of indexing them, because few pending transactions are ever looked up.
std::map<TransactionKey, PendingTransaction> find_pending_transactions(std::vector<TransactionKey> keys,
                                                                       const PendingBlocks& blocks) {
  std::ranges::sort(keys);
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  std::map<TransactionKey, PendingTransaction> found;
  for (auto block = blocks.rbegin(); block != blocks.rend() && found.size() < keys.size(); ++block) {
    const ExecutedBlock& executed = **block;
    for (size_t index = 0; index < executed.results.results.size(); ++index) {
      const auto* outcome = std::get_if<Outcome>(&executed.results.results[index]);
      if (outcome == nullptr) continue;
      const Transaction& transaction = executed.block->transactions[index];
      const TransactionKey last_key{transaction.sender, get_last_nonce(transaction)};
      for (auto key = std::ranges::lower_bound(keys, TransactionKey{transaction.sender, transaction.nonce});
           key != keys.end() && *key <= last_key; ++key) {
        found[*key] = {executed.block->descriptor.height, transaction, *outcome};
      }
    }
  }
  return found;
}

class LookupJob {
 public:
  LookupJob(const FinalBlockReader& reader, HistoryReader& history, bool may_defer)
      : reader_(reader), history_(history), may_defer_(may_defer) {}

  LookupJobResult answer_requests(std::vector<LookupRequest> requests, const PendingBlocks& pending_blocks) && {
    std::ranges::sort(requests, {}, &LookupRequest::key);
    std::vector<TransactionKey> pending_keys;
    for (const LookupRequest& request : requests) {
      if (request.is_pending) pending_keys.push_back(request.key);
    }
    const auto pending = find_pending_transactions(std::move(pending_keys), pending_blocks);
    for (const LookupRequest& request : requests) {
      if (request.is_pending && pending.contains(request.key)) {
        add_answer(request, LookupAnswer{request.finalized_height, {}, pending.at(request.key)});
      } else {
        find_final_outcome(request);
      }
    }
    for (const auto& [height, matches] : matches_by_height_) answer_from_block(height, matches);
    return std::move(result_);
  }

 private:
  struct Match {
    const LookupRequest* request = nullptr;
    LoadedOutcome outcome;
  };

  void find_final_outcome(const LookupRequest& request) {
    const auto outcome = history_.find_outcome(request.key.sender, request.key.nonce, request.finalized_height);
    if (outcome) {
      matches_by_height_[outcome->block->get_header().height].push_back({&request, *outcome});
    } else if (may_defer_ && (request.is_pending || outcome.error().code == "index_lagging")) {
      result_.deferred_requests.push_back(request);
    } else if (request.is_pending) {
      // Its block has no custody yet, or was dropped.
      add_answer(request, LookupAnswer{.finalized_height = request.finalized_height});
    } else {
      add_failure(request, outcome.error());
    }
  }

  void answer_from_block(Height height, std::span<const Match> matches) {
    const StoredOutcomes& block = *matches.front().outcome.block;
    const auto finality = check_response_size().and_then([&] { return history_.read_finality_proof(height); });
    std::vector<ReceiptRequest> receipt_requests;
    for (const auto& [request, outcome] : matches) {
      if (!finality) {
        add_failure(*request, finality.error());
      } else if (const auto* hash = std::get_if<Hash>(&request->origin)) {
        receipt_requests.push_back({outcome.index, {request->key, *hash}});
      } else if (const Status status = check_response_size(); !status) {
        add_failure(*request, status.error());
      } else {
        Receipt receipt{block.get_transaction(outcome.index), create_outcome_proof(block, *finality, {outcome.index})};
        add_answer(*request, LookupAnswer{std::max(height, request->finalized_height), std::move(receipt)});
      }
    }
    if (finality) add_receipt_notices(block, *finality, std::move(receipt_requests), result_.responses);
  }

  /// Fails once the responses of this job exceed answer_size_max.
  Status check_response_size() {
    const std::vector<SharedBytes>& messages = result_.responses.messages;
    while (counted_message_count_ < messages.size()) response_size_ += messages[counted_message_count_++]->size();
    if (response_size_ <= answer_size_max) return {};
    return make_error("overloaded", "the receipts of the client's concurrent look-ups exceed {} bytes",
                      answer_size_max);
  }

  void add_answer(const LookupRequest& request, Answer answer) {
    result_.responses.messages.push_back(encode_answer(std::get<uint64_t>(request.origin), std::move(answer)));
  }

  void add_failure(const LookupRequest& request, const Error& error) {
    if (const auto* hash = std::get_if<Hash>(&request.origin)) {
      ResponseBatch& responses = result_.responses;
      (error.code == "pruned" ? responses.pruned_transactions : responses.unavailable_transactions)
          .push_back({request.key, *hash});
    } else {
      add_answer(request, reader_.make_query_error(error));
    }
  }

  const FinalBlockReader& reader_;
  HistoryReader& history_;
  bool may_defer_;
  std::map<Height, std::vector<Match>> matches_by_height_;
  LookupJobResult result_;
  size_t counted_message_count_ = 0;
  size_t response_size_ = 0;
};

}  // namespace

LookupJobResult answer_lookups(const FinalBlockReader& reader, HistoryReader& history,
                               std::vector<LookupRequest> requests, const PendingBlocks& pending_blocks,
                               bool may_defer) {
  return LookupJob(reader, history, may_defer).answer_requests(std::move(requests), pending_blocks);
}

Result<BulkLookupAnswer> answer_bulk_lookup(HistoryReader& history, BulkLookupInput input) {
  struct BlockSelection {
    const StoredOutcomes* block = nullptr;
    std::set<uint32_t> indexes;
  };
  std::map<Height, BlockSelection> selections;
  std::ranges::sort(input.final_keys);
  for (const auto& [sender, nonce, payment] : input.final_keys) {
    const auto outcome = history.find_outcome(sender, nonce, input.finalized_height);
    if (!outcome && history.has_pending_reads()) continue;
    PROOFLEDGER_RETURN_IF_ERROR(outcome);
    BlockSelection& selection = selections[outcome->block->get_header().height];
    selection.block = outcome->block;
    selection.indexes.insert(outcome->index);
  }

  BulkLookupAnswer answer{.finalized_height = input.finalized_height};
  size_t answer_size = 0;
  const auto add_size = [&](const auto& part) -> Status {
    answer_size += encode(part).size();
    if (answer_size <= answer_size_max) return {};
    return make_error("answer_too_large", "the answer exceeds {} bytes; query fewer keys", answer_size_max);
  };
  for (const auto& [height, selection] : selections) {
    const auto finality = history.read_finality_proof(height);
    PROOFLEDGER_RETURN_IF_ERROR(finality);
    const auto& [block, indexes] = selection;
    BlockReceipts receipts{.proof = create_outcome_proof(*block, *finality, {indexes.begin(), indexes.end()})};
    for (const uint32_t index : indexes) receipts.transactions.push_back(block->get_transaction(index));
    PROOFLEDGER_RETURN_IF_ERROR(add_size(receipts));
    answer.receipts.push_back(std::move(receipts));
  }
  for (auto& [key, pending] : find_pending_transactions(std::move(input.pending_keys), input.pending_blocks)) {
    PROOFLEDGER_RETURN_IF_ERROR(add_size(pending));
    answer.pending_transactions.push_back(std::move(pending));
  }
  return answer;
}

}  // namespace proofledger
