#include "bench/http_submitter.hpp"

#include "api/batch_json.hpp"
#include "chain/json_codec.hpp"

namespace proofledger {
namespace {

/// With batch_interval, enough for receipts that take 1.3 s. Slower ones make the batches larger.
constexpr size_t worker_count = 64;
constexpr Duration batch_interval = 20ms;
constexpr Duration retry_delay = 100ms;
constexpr Duration request_timeout = 30s;
constexpr Duration probe_timeout = 3s;

using Proofs = std::vector<std::shared_ptr<const OutcomeProof>>;

/// Returns nothing for a row that is to be submitted again. Throws if the row is malformed or its receipt is wrong.
std::optional<SubmissionResult> read_row(const boost::json::object& row, const Submission& submission,
                                         const Proofs& proofs) {
  SubmissionResult result{
      .tag = submission.tag, .status = SubmissionStatus::rejected, .transaction = submission.transaction};
  if (!row.contains("proof_index")) {
    if (row.at("status") != "refused") return std::nullopt;
    result.refusal = find_refusal_reason(row.at("code").as_string());
    if (result.refusal && requires_account_change(*result.refusal)) return result;
    return row.at("resubmit").as_bool() ? std::nullopt : std::optional(result);
  }
  if (row.contains("transaction")) result.transaction = read_transaction_json(row.at("transaction")).value();
  result.proof = proofs.at(row.at("proof_index").to_number<size_t>());
  result.record_offset = row.at("record_index").to_number<uint32_t>();
  if (result.proof->records.at(result.record_offset).transaction_hash != hash_transaction(result.transaction)) {
    throw std::runtime_error("the record belongs to another transaction");
  }
  const bool is_same = is_same_payment(result.transaction, submission.transaction);
  result.status = is_same ? SubmissionStatus::finalized : SubmissionStatus::conflict;
  return result;
}

Status probe_producer(const std::string& url, const HttpCredentials& credentials) {
  const auto response = send_http_request("GET", url + "/v1/accounts/0", "", probe_timeout, credentials);
  PROOFLEDGER_RETURN_IF_ERROR(response);
  if (response->status != 401 && response->status != 403) return {};
  return make_error(response->status == 401 ? ErrorCode("unauthenticated") : ErrorCode("forbidden"),
                    "{} answers with status {}, expected a token for all accounts", url, response->status);
}

}  // namespace

std::optional<RefusalReason> find_refusal_reason(std::string_view code) {
  for (size_t index = 0; index <= static_cast<size_t>(get_last_enumerator(RefusalReason{})); ++index) {
    const auto reason = static_cast<RefusalReason>(index);
    if (code == get_refusal_name(reason)) return reason;
  }
  return std::nullopt;
}

Status remove_unusable_targets(HttpTargets& targets) {
  Status status;
  std::erase_if(targets.urls, [&](const std::string& url) {
    status = probe_producer(url, targets.credentials);
    return !status;
  });
  return targets.urls.empty() ? status : Status();
}

HttpSubmitter::HttpSubmitter(const ChainContext& chain, HttpTargets targets, ResultHandler on_results)
    : chain_(chain), targets_(std::move(targets)), on_results_(std::move(on_results)) {
  while (workers_.size() < worker_count) workers_.emplace_back(std::bind_front(&HttpSubmitter::run_worker, this));
}

// A worker may wait for its turn behind any other, so all must be stopped before the first is joined.
HttpSubmitter::~HttpSubmitter() {
  for (std::jthread& worker : workers_) worker.request_stop();
}

void HttpSubmitter::submit(std::span<const Submission> submissions) {
  const std::lock_guard lock(mutex_);
  queue_.insert(queue_.end(), submissions.begin(), submissions.end());
  queue_changed_.notify_one();
}

std::pair<std::vector<Submission>, std::string_view> HttpSubmitter::take_batch(const std::stop_token& stop) {
  const std::lock_guard turn(turn_mutex_);
  std::this_thread::sleep_until(next_batch_time_);
  std::unique_lock lock(mutex_);
  if (!queue_changed_.wait(lock, stop, [this] { return !queue_.empty(); }) || stop.stop_requested()) return {};
  next_batch_time_ = std::chrono::steady_clock::now() + batch_interval;
  const auto end = queue_.begin() + static_cast<ptrdiff_t>(std::min(queue_.size(), bulk_row_count_max));
  std::vector<Submission> batch(queue_.begin(), end);
  queue_.erase(queue_.begin(), end);
  return {std::move(batch), targets_.urls[batch_count_++ % targets_.urls.size()]};
}

void HttpSubmitter::run_worker(const std::stop_token& stop) {
  FinalityVerifier verifier(chain_);
  while (true) {
    auto [batch, url] = take_batch(stop);
    if (batch.empty()) return;
    const std::vector<Submission> remaining = send_batch(url, std::move(batch), verifier);
    if (remaining.empty()) continue;
    std::this_thread::sleep_for(retry_delay);
    // They go first, because their nonces are gaps below all later ones.
    const std::lock_guard lock(mutex_);
    queue_.insert(queue_.begin(), remaining.begin(), remaining.end());
    queue_changed_.notify_one();
  }
}

std::vector<Submission> HttpSubmitter::send_batch(std::string_view url, std::vector<Submission> batch,
                                                  FinalityVerifier& verifier) {
  std::vector<Transaction> transactions(batch.size());
  std::ranges::transform(batch, transactions.begin(), &Submission::transaction);
  const auto response = send_http_request("POST", fmt::format("{}/v1/transactions/batch?wait=final", url),
                                          format_batch_json(transactions), request_timeout, targets_.credentials);
  if (!response || response->status != 200) return batch;

  std::vector<SubmissionResult> results;
  std::vector<Submission> remaining;
  try {
    const boost::json::value body = parse_json(response->body).value();
    Proofs proofs;
    for (const boost::json::value& json : body.at("proofs").as_array()) {
      proofs.push_back(std::make_shared<const OutcomeProof>(read_outcome_proof_json(json).value()));
      if (!verifier.verify_outcomes(*proofs.back())) return batch;
    }
    for (size_t index = 0; index < batch.size(); ++index) {
      auto result = read_row(body.at("results").at(index).as_object(), batch[index], proofs);
      result ? results.push_back(std::move(*result)) : remaining.push_back(batch[index]);
    }
  } catch (const std::exception&) {
    return batch;
  }
  on_results_(results);
  return remaining;
}

}  // namespace proofledger
