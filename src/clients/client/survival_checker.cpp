#include "client/survival_checker.hpp"

#include <ranges>

#include "client/response_visitor.hpp"

namespace proofledger {
namespace {

// For one check.
constexpr size_t other_producer_count_max = 3;
constexpr size_t range_count_max = 16;
constexpr size_t shared_check_response_count_max = 1024;

}  // namespace

SurvivalChecker::SurvivalChecker(Dependencies dependencies)
    : dependencies_(std::move(dependencies)),
      header_verifier_(dependencies_.epochs),
      header_queries_(dependencies_.runtime, dependencies_.settings, dependencies_.pool, header_verifier_,
                      survival_check_first_request_id) {}

void SurvivalChecker::request_head() {
  if (has_head_ || dependencies_.settings.allows_stale_reads || std::exchange(is_head_requested_, true)) return;
  query_head([this](const Result<Answer>&) { is_head_requested_ = false; });
}

void SurvivalChecker::query_head(AnswerHandler on_answer) {
  HeadQuery query;
  dependencies_.runtime.random.fill_bytes(query.challenge.bytes);
  dependencies_.queries.start_query(query, std::nullopt, observe_head(std::move(on_answer)));
}

AnswerHandler SurvivalChecker::observe_head(AnswerHandler on_answer) {
  return [this, outage_count = outage_count_, on_answer = std::move(on_answer)](Result<Answer> answer) {
    if (!has_head_) first_head_height_ = dependencies_.verifier.get_head_height();
    has_head_ |= answer && outage_count == outage_count_;
    on_answer(std::move(answer));
  };
}

// A restore closes the connection of every honest producer, and may start a generation that the last head lacks.
void SurvivalChecker::handle_disconnection(uint32_t producer_index) {
  queues_.erase(producer_index);
  header_queries_.handle_disconnection(producer_index);
  disconnected_producers_.insert(producer_index);
  if (3 * disconnected_producers_.size() <= dependencies_.pool.get_indexes().size()) return;
  disconnected_producers_.clear();
  ++outage_count_;
  has_head_ = false;
}

bool SurvivalChecker::needs_head(const ClientResponse& response) const {
  if (has_head_ || dependencies_.settings.allows_stale_reads) return false;
  // No outcome from before the checkpoint is accepted in any case.
  const auto& checkpoint = dependencies_.settings.checkpoint;
  bool has_outcome = false;
  visit_response_parts<OutcomeProof>(response, [&](const OutcomeProof& proof) {
    if (!checkpoint || proof.finality.certificate.vote.epoch >= checkpoint->epoch) has_outcome = true;
  });
  return has_outcome;
}

std::map<Height, Hash> SurvivalChecker::list_unconfirmed_headers(const ClientResponse& response) const {
  std::map<Height, Hash> headers;
  // A read certificate confirms its head.
  const auto* answer = std::get_if<QueryResponse>(&response);
  if (answer != nullptr && std::holds_alternative<HeadAnswer>(answer->answer)) return headers;
  visit_response_parts<FinalityProof>(response, [&](const FinalityProof& proof) {
    if (proof.headers.empty() || dependencies_.verifier.get_survival(proof) != Survival::unconfirmed) return;
    const BlockReference& tip = proof.certificate.vote.justify_tip;
    headers.emplace(tip.height, tip.header_hash);
  });
  return headers;
}

const BlockReference* SurvivalChecker::find_old_receipt_block(const ClientResponse& response) const {
  const auto* notice = std::get_if<ReceiptNotice>(&response);
  const auto* answer = std::get_if<QueryResponse>(&response);
  const auto* lookup = answer != nullptr ? std::get_if<LookupAnswer>(&answer->answer) : nullptr;
  if (!has_head_ || (notice == nullptr && (lookup == nullptr || !lookup->receipt))) return nullptr;
  const BlockReference& tip =
      (notice != nullptr ? notice->proof : lookup->receipt->proof).finality.certificate.vote.justify_tip;
  const bool needs_check = tip.height <= first_head_height_ && dependencies_.pool.get_indexes().size() > 1 &&
                           dependencies_.verifier.find_confirmed_hash(tip.height) != tip.header_hash;
  return needs_check ? &tip : nullptr;
}

Survival SurvivalChecker::advance_receipt_check(uint32_t producer_index, ResponseQueue& queue) {
  const DeferredResponse& first = queue.responses.front();
  const BlockReference* tip = find_old_receipt_block(first.response);
  // The verifier itself rejects a block that a generation may have lost.
  if (tip == nullptr || first.check) return Survival::confirmed;
  if (dependencies_.verifier.find_confirmed_hash(tip->height)) return Survival::lost;
  if (!first.receipt_check) {
    std::map<Height, Hash> headers;
    for (const DeferredResponse& deferred : queue.responses | std::views::take(shared_check_response_count_max)) {
      const BlockReference* block = find_old_receipt_block(deferred.response);
      // A check covers only its lowest ranges, which must include the first response.
      if (block != nullptr && block->height >= tip->height) headers.emplace(block->height, block->header_hash);
    }
    const std::shared_ptr<Check> check = ask_other_producers(producer_index, headers);
    for (DeferredResponse& deferred : queue.responses | std::views::take(shared_check_response_count_max)) {
      const BlockReference* block = find_old_receipt_block(deferred.response);
      if (block != nullptr && check->targets.contains(block->height)) deferred.receipt_check = check;
    }
  }
  const Check& check = *first.receipt_check;
  if (check.pending_query_count != 0 && dependencies_.runtime.scheduler.get_time() < check.deadline)
    return Survival::unconfirmed;
  return check.is_contradicted ? Survival::lost : Survival::confirmed;
}

bool SurvivalChecker::defer_response(uint32_t producer_index, ClientResponse& response, size_t encoded_size) {
  if (!needs_head(response) && list_unconfirmed_headers(response).empty() &&
      find_old_receipt_block(response) == nullptr)
    return false;
  ResponseQueue& queue = queues_[producer_index];
  const size_t charged_size = encoded_size + sizeof(DeferredResponse);
  if (queue.encoded_size + charged_size <= deferred_size_max_per_producer) {
    queue.encoded_size += charged_size;
    queue.responses.push_back({std::move(response), charged_size});
  }
  return true;
}

Status SurvivalChecker::handle_answer(uint32_t producer_index, QueryResponse response) {
  return header_queries_.handle_response(producer_index, std::move(response));
}

void SurvivalChecker::release_responses() {
  for (auto entry = queues_.begin(); entry != queues_.end();) {
    auto& [producer_index, queue] = *entry;
    while (!queue.responses.empty() && advance_check(producer_index, queue.responses.front())) {
      const Survival survival = advance_receipt_check(producer_index, queue);
      if (survival == Survival::unconfirmed) break;
      DeferredResponse deferred = std::move(queue.responses.front());
      queue.responses.pop_front();
      queue.encoded_size -= deferred.encoded_size;
      if (survival == Survival::lost) {
        // A submission moves to the next producer after its attempt_timeout.
        auto* answer = std::get_if<QueryResponse>(&deferred.response);
        if (answer == nullptr) continue;
        answer->answer = QueryError{"answer_unconfirmed", "another producer has a different header for the receipt"};
      }
      dependencies_.on_response(producer_index, std::move(deferred.response));
    }
    entry = queue.responses.empty() ? queues_.erase(entry) : std::next(entry);
  }
}

bool SurvivalChecker::advance_check(uint32_t producer_index, DeferredResponse& deferred) {
  if (needs_head(deferred.response)) {
    request_head();
    return false;
  }
  if (const std::shared_ptr<Check>& check = deferred.check) {
    const auto count = std::ranges::count_if(check->targets | std::views::keys, [&](Height height) {
      return dependencies_.verifier.find_confirmed_hash(height).has_value();
    });
    const bool is_linking = !check->linked_hashes.empty();
    const bool is_running =
        check->pending_query_count != 0 && (is_linking || dependencies_.runtime.scheduler.get_time() < check->deadline);
    if (is_running && count != std::ssize(check->targets)) return false;
    if (count == 0) {
      if (is_linking) return true;
      if (check->is_contradicted || !confirm_locked_headers(deferred.response)) {
        deferred.check = start_link(producer_index, check->targets);
        return false;
      }
    }
  }
  const std::map<Height, Hash> headers = list_unconfirmed_headers(deferred.response);
  if (headers.empty()) return true;
  deferred.check = ask_other_producers(producer_index, headers);
  return false;
}

std::shared_ptr<SurvivalChecker::Check> SurvivalChecker::ask_other_producers(uint32_t producer_index,
                                                                             const std::map<Height, Hash>& headers) {
  auto check = std::make_shared<Check>();
  check->deadline = dependencies_.runtime.scheduler.get_time() + dependencies_.settings.attempt_timeout;
  std::vector<HeaderRangeQuery> ranges;
  for (const auto& [height, header_hash] : headers) {
    if (ranges.empty() || height - ranges.back().first_height >= header_range_size_max) {
      if (ranges.size() == range_count_max) break;
      ranges.push_back({height});
    }
    ranges.back().last_height = height;
    check->targets.emplace(height, header_hash);
  }
  const auto compare_headers = [this, check](const Result<Answer>& answer) {
    --check->pending_query_count;
    if (!answer) return;
    for (const BlockHeader& header : std::get<FinalityProof>(*answer).headers) {
      const auto target = check->targets.find(header.height);
      if (target == check->targets.end()) continue;
      if (target->second == hash_header(header)) {
        dependencies_.verifier.confirm_headers(header.height, {&target->second, 1});
      } else {
        check->is_contradicted = true;
      }
    }
  };
  std::vector<uint32_t> others = dependencies_.pool.list_candidates(std::bind_front(std::equal_to(), producer_index));
  std::erase(others, producer_index);
  for (const uint32_t other : others | std::views::take(other_producer_count_max)) {
    check->pending_query_count += ranges.size();
    for (const HeaderRangeQuery& range : ranges) header_queries_.start_query(range, other, compare_headers);
  }
  return check;
}

bool SurvivalChecker::confirm_locked_headers(const ClientResponse& response) {
  FinalityVerifier& verifier = dependencies_.verifier;
  bool has_confirmed = false;
  visit_response_parts<FinalityProof>(response, [&](const FinalityProof& proof) {
    if (proof.headers.empty() || verifier.get_survival(proof) != Survival::unconfirmed ||
        !verifier.is_far_below_locks(proof) || !header_verifier_.verify_finality(proof)) {
      return;
    }
    const BlockReference& tip = proof.certificate.vote.justify_tip;
    verifier.confirm_headers(tip.height, {&tip.header_hash, 1});
    has_confirmed = true;
  });
  return has_confirmed;
}

std::shared_ptr<SurvivalChecker::Check> SurvivalChecker::start_link(uint32_t producer_index,
                                                                    const std::map<Height, Hash>& targets) {
  auto check = std::make_shared<Check>(Check{.targets = targets, .linked_hashes = {targets.begin()->second}});
  if (targets.begin()->first <= dependencies_.verifier.get_head_height()) {
    extend_link(producer_index, check);
    return check;
  }
  ++check->pending_query_count;
  query_head([this, producer_index, weak_check = std::weak_ptr(check)](const Result<Answer>&) {
    const std::shared_ptr<Check> link = weak_check.lock();
    if (!link) return;
    --link->pending_query_count;
    extend_link(producer_index, link);
  });
  return check;
}

void SurvivalChecker::extend_link(uint32_t producer_index, const std::shared_ptr<Check>& check) {
  const Height height = check->targets.begin()->first + check->linked_hashes.size();
  const Height last_height = std::min(height + header_range_size_max - 1, dependencies_.verifier.get_head_height());
  if (height > last_height || check->linked_hashes.size() >= linked_header_count_max) return;
  const auto append_headers = [this, producer_index, weak_check = std::weak_ptr(check)](const Result<Answer>& answer) {
    const std::shared_ptr<Check> link = weak_check.lock();
    if (!link) return;
    --link->pending_query_count;
    if (!answer) return;
    const auto& proof = std::get<FinalityProof>(*answer);
    if (proof.headers.front().parent_hash != link->linked_hashes.back()) return;
    FinalityVerifier& verifier = dependencies_.verifier;
    const Height first_height = link->targets.begin()->first;
    for (const BlockHeader& header : proof.headers) {
      link->linked_hashes.push_back(hash_header(header));
      const std::optional<Hash> confirmed_hash = verifier.find_confirmed_hash(header.height);
      if (!confirmed_hash) continue;
      if (*confirmed_hash == link->linked_hashes.back()) verifier.confirm_headers(first_height, link->linked_hashes);
      return;
    }
    if (verifier.get_survival(proof) != Survival::confirmed) return extend_link(producer_index, link);
    verifier.confirm_headers(first_height, link->linked_hashes);
  };
  ++check->pending_query_count;
  header_queries_.start_query(HeaderRangeQuery{height, last_height}, producer_index, append_headers);
}

void SurvivalChecker::handle_tick() {
  header_queries_.handle_tick();
  release_responses();
}

}  // namespace proofledger
