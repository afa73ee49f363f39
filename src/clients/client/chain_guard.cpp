#include "client/chain_guard.hpp"

namespace proofledger {

ChainGuard::ChainGuard(Runtime runtime, const ClientSettings& settings, const EpochHistory& epochs, ProducerPool& pool)
    : scheduler_(runtime.scheduler), settings_(settings), pool_(pool), verifier_(epochs) {}

void ChainGuard::record_finality(const FinalityProof& proof) {
  if (has_mismatch_) return;
  if (!seen_chain_.is_consistent(proof)) return declare_mismatch();
  seen_chain_.add_proof(proof);
}

void ChainGuard::handle_connection(uint32_t producer_index) {
  const std::vector<BlockHeader>& newest = seen_chain_.get_newest_proof().headers;
  if (has_mismatch_ || newest.empty()) return confirm_connection(producer_index);
  const Height height = newest.back().height;
  checks_[producer_index] = {.height = height};
  send_request(producer_index, HeaderRangeQuery{height, height});
}

void ChainGuard::send_request(uint32_t producer_index, const Query& query) {
  Check& check = checks_.at(producer_index);
  check.next_request_time = scheduler_.get_time() + settings_.query_timeout;
  check.awaits_registry = std::holds_alternative<RegistryQuery>(query);
  pool_.send_request(producer_index, QueryRequest{chain_check_request_id, query});
}

Status ChainGuard::handle_answer(uint32_t producer_index, const Answer& answer) {
  const auto entry = checks_.find(producer_index);
  if (entry == checks_.end()) return {};
  Check& check = entry->second;
  check.next_request_time = scheduler_.get_time() + pool_.get_poll_interval();
  const bool had_other_header = std::exchange(check.has_other_header, false);
  if (const auto* error = std::get_if<QueryError>(&answer)) {
    if (error->code == "not_found") {
      // Unlike a header query, it is answered only from a state that other holders confirm to be current. With stale
      // reads any state answers it, so the node may only lag, and stays unused until it has the header.
      if (!settings_.allows_stale_reads) send_request(producer_index, RegistryQuery());
    } else if (error->code == "pruned" || error->code == "unavailable") {
      if (check.awaits_registry) return {};
      if (!check.unavailable_time) check.unavailable_time = scheduler_.get_time();
      send_request(producer_index, RegistryQuery());
    } else if (!had_other_header && !error->is_retryable) {
      // Such as a refusal of the token, which the caller must see.
      confirm_connection(producer_index);
    }
    return {};
  }
  const auto* registry = std::get_if<RegistryAnswer>(&answer);
  const FinalityProof* proof = registry != nullptr ? &registry->finality : std::get_if<FinalityProof>(&answer);
  if (proof == nullptr) return make_error("answer_invalid", "the answer to a header query has another type");
  if (Status status = registry != nullptr ? verifier_.verify_registry(*registry) : verifier_.verify_finality(*proof);
      !status) {
    if (status.error().code != "epoch_unknown") record_missing_header(check);
    return status;
  }
  const bool is_consistent = seen_chain_.is_consistent(*proof);
  if (!is_consistent && registry == nullptr) {
    // A node that has missed a restore still serves the lost headers, but no registry.
    check.has_other_header = true;
    send_request(producer_index, RegistryQuery());
  } else if (!is_consistent || (had_other_header && registry != nullptr)) {
    // One of two producers cannot be outvoted.
    pool_.get_indexes().size() <= 2 ? declare_mismatch() : record_missing_header(check);
  } else if (proof->headers.back().height < check.height) {
    record_missing_header(check);
  } else if (proof->headers.front().height <= check.height) {
    confirm_connection(producer_index);
  } else if (registry != nullptr && check.unavailable_time) {
    check_generations(producer_index, registry->proof.registry);
  }
  return {};
}

// Producers that can show a header decide, and a later one confirms this producer too. Without any, only a declared
// loss can be found.
void ChainGuard::check_generations(uint32_t producer_index, const Registry& registry) {
  Check& check = checks_.at(producer_index);
  if (std::ranges::any_of(checks_, [](const auto& entry) {
        return !entry.second.unavailable_time && (entry.second.lacks_header || entry.second.has_other_header);
      })) {
    return;
  }
  const size_t answered_count = pool_.list_connected().size() + std::ranges::count_if(checks_, [](const auto& entry) {
                                  return entry.second.unavailable_time.has_value();
                                });
  if (answered_count < pool_.get_indexes().size() &&
      scheduler_.get_time() < check.unavailable_time.value_or(TimePoint()) + settings_.attempt_timeout) {
    return;
  }
  const bool may_be_lost = std::ranges::any_of(registry.generations, [&](const Generation& generation) {
    return generation.lock_height < check.height &&
           verifier_.precedes_generation(seen_chain_.get_newest_proof(), generation);
  });
  if (!may_be_lost) return confirm_connection(producer_index);
  if (pool_.list_connected().empty()) record_missing_header(check);
}

void ChainGuard::handle_tick() {
  for (auto& [producer_index, check] : checks_) {
    if (scheduler_.get_time() < check.next_request_time) continue;
    if (check.unavailable_time) check.height = seen_chain_.get_newest_proof().headers.back().height;
    send_request(producer_index, HeaderRangeQuery{check.height, check.height});
  }
}

void ChainGuard::confirm_connection(uint32_t producer_index) {
  checks_.erase(producer_index);
  pool_.confirm_connection(producer_index);
}

// No certificate shows that a chain ends, and a lost header keeps its own, so one producer's claim does not suffice.
void ChainGuard::record_missing_header(Check& check) {
  check.lacks_header = true;
  const auto claim_count = std::ranges::count_if(checks_, [](const auto& entry) { return entry.second.lacks_header; });
  if (std::cmp_greater_equal(claim_count, std::min<size_t>(2, pool_.get_indexes().size())) &&
      pool_.list_connected().size() < static_cast<size_t>(claim_count)) {
    declare_mismatch();
  }
}

void ChainGuard::declare_mismatch() {
  has_mismatch_ = true;
  while (!checks_.empty()) confirm_connection(checks_.begin()->first);
}

}  // namespace proofledger
