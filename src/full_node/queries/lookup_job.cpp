#include "queries/lookup_job.hpp"

#include <set>

#include "api/consumed_keys.hpp"
#include "api/payment_status.hpp"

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
      visit_consumed_keys(transaction, *outcome, [&](const TransactionKey& first_key, const TransactionKey& last_key) {
        for (auto key = std::ranges::lower_bound(keys, first_key); key != keys.end() && *key <= last_key; ++key) {
          found[*key] = {executed.block->descriptor.height, transaction, *outcome};
        }
      });
    }
  }
  return found;
}

/// Sorts nonces. Attempts keep their order, which tends to be that of their execution.
std::pair<AccountId, Nonce> get_read_order(const TransactionKey& key) {
  return {key.sender, key.nonce};
}

/// Outcomes to prove, by height.
class OutcomeSelection {
 public:
  void add_outcome(const LoadedOutcome& outcome) {
    BlockSelection& selection = blocks_[outcome.block->get_header().height];
    selection.block = outcome.block;
    selection.indexes.insert(outcome.index);
  }

  /// Calls `on_receipts` for each block, until it fails.
  Status create_receipts(const HistoryReader& history, const std::function<Status(BlockReceipts)>& on_receipts) const {
    for (const auto& [height, selection] : blocks_) {
      const auto finality = history.read_finality_proof(height);
      PROOFLEDGER_RETURN_IF_ERROR(finality);
      const auto& [block, indexes] = selection;
      BlockReceipts receipts{.proof = create_outcome_proof(*block, *finality, {indexes.begin(), indexes.end()})};
      receipts.transactions.reserve(indexes.size());
      for (const uint32_t index : indexes) receipts.transactions.push_back(block->get_transaction(index));
      PROOFLEDGER_RETURN_IF_ERROR(on_receipts(std::move(receipts)));
    }
    return {};
  }

 private:
  struct BlockSelection {
    const StoredOutcomes* block = nullptr;
    std::set<uint32_t> indexes;
  };

  std::map<Height, BlockSelection> blocks_;
};

/// An import may name any transaction, so one that the wallet did not sign is treated like one that does not exist.
Status select_original(HistoryReader& history, const TransactionKey& key, const Transaction& consumer,
                       Height finalized_height, OutcomeSelection& originals) {
  const ImportedId* imported = key.payment ? find_imported_id(consumer, key.payment->id) : nullptr;
  if (imported == nullptr || !imported->original) return {};
  const auto outcome =
      history.search_outcome({imported->original->sender, imported->original->nonce}, finalized_height);
  PROOFLEDGER_RETURN_IF_ERROR(outcome);
  const std::optional<LoadedOutcome>& original = *outcome;
  if (!original || !is_signer(original->get_transaction(), key.sender))
    return history.check_heights(1, finalized_height);
  originals.add_outcome(*original);
  return {};
}

class LookupJob {
 public:
  LookupJob(const FinalBlockReader& reader, HistoryReader& history, bool may_defer)
      : reader_(reader), history_(history), may_defer_(may_defer) {}

  LookupJobResult answer_requests(std::vector<LookupRequest> requests, const PendingBlocks& pending_blocks) && {
    std::ranges::stable_sort(requests, {}, [](const LookupRequest& request) { return get_read_order(request.key); });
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
    const auto outcome = history_.find_outcome(request.key, request.finalized_height);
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
  OutcomeSelection consumers;
  // Apart, so that the look-up of one id has one record in each proof.
  OutcomeSelection originals;
  std::ranges::stable_sort(input.final_keys, {}, get_read_order);
  for (const TransactionKey& key : input.final_keys) {
    const Status status = history.find_outcome(key, input.finalized_height).and_then([&](const LoadedOutcome& outcome) {
      consumers.add_outcome(outcome);
      if (!input.includes_originals) return Status();
      return select_original(history, key, outcome.get_transaction(), input.finalized_height, originals);
    });
    if (!history.has_pending_reads()) PROOFLEDGER_RETURN_IF_ERROR(status);
  }

  BulkLookupAnswer answer{.finalized_height = input.finalized_height};
  size_t answer_size = 0;
  const auto add_size = [&](const auto& part) -> Status {
    answer_size += encode(part).size();
    if (answer_size <= answer_size_max) return {};
    return make_error("answer_too_large", "the answer exceeds {} bytes; query fewer keys", answer_size_max);
  };
  const auto add_receipts = [&](BlockReceipts receipts) {
    return add_size(answer.receipts.emplace_back(std::move(receipts)));
  };
  PROOFLEDGER_RETURN_IF_ERROR(consumers.create_receipts(history, add_receipts));
  PROOFLEDGER_RETURN_IF_ERROR(originals.create_receipts(history, add_receipts));
  for (auto& [key, pending] : find_pending_transactions(std::move(input.pending_keys), input.pending_blocks)) {
    PROOFLEDGER_RETURN_IF_ERROR(add_size(pending));
    answer.pending_transactions.push_back(std::move(pending));
  }
  return answer;
}

}  // namespace proofledger
