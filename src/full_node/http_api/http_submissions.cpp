#include "http_api/http_submissions.hpp"

#include <deque>

#include "api/batch_json.hpp"
#include "api/json.hpp"
#include "http_api/http_responses.hpp"
#include "http_api/last_attempts.hpp"
#include "http_api/submitted_rows.hpp"

namespace proofledger {
namespace {

constexpr Duration default_timeout = 10s;
constexpr Duration capacity_poll_interval = 5ms;
/// How long a due response waits for the receipts of rows that are final already.
constexpr Duration receipt_timeout = 200ms;
/// After a refusal as overloaded, a batch pauses. It resumes with slices of slice_size_min rows, which grow by half.
constexpr Duration overload_pause = 100ms;
constexpr size_t slice_size_min = 16;

struct SubmitOptions {
  bool is_batch = false;
  bool waits_for_finality = false;
  Duration timeout{};
};

/// Feeds the rows to the service as fast as it admits them, and responds when all are answered or at the timeout.
class HttpSubmission : public std::enable_shared_from_this<HttpSubmission> {
 public:
  HttpSubmission(HttpExchange& exchange, const SubmitOptions& options, SubmittedRows rows)
      : exchange_(exchange), options_(options), rows_(std::move(rows)) {}

  void start() {
    const auto on_response = [self = shared_from_this()](const ClientResponse& response) {
      if (self->is_reconciled_) return;
      self->add_response(response);
      if (self->is_due_ || self->rows_.is_complete(self->options_.waits_for_finality)) self->finish_after_receipts();
    };
    // Rows may have been executed, so each gets a result even if its receipt exceeds the memory limits.
    exchange_.open_session(on_response, [self = shared_from_this()] {
      if (self->last_attempts_) return self->respond_with_last_attempts();
      if (self->is_reconciled_) return;
      self->refuse_unsent_rows();
      self->finish();
    });
    if (rows_.get_transactions().empty()) return finish();
    exchange_.schedule(options_.timeout, [this] { finish_after_receipts(); });
    send_rows();
  }

 private:
  void add_response(const ClientResponse& response) {
    const auto* notice = std::get_if<RefusalNotice>(&response);
    if (notice == nullptr || !options_.is_batch || is_due_) return rows_.add_response(response);
    RefusalNotice settled;
    std::ranges::partition_copy(notice->refusals, std::back_inserter(deferred_), std::back_inserter(settled.refusals),
                                [](const Refusal& refusal) { return refusal.reason == RefusalReason::overloaded; });
    if (settled.refusals.size() < notice->refusals.size()) {
      slice_size_max_ = slice_size_min;
      paused_poll_count_ = overload_pause / capacity_poll_interval;
      schedule_poll();
    }
    rows_.add_response(settled);
  }

  void schedule_poll() {
    if (std::exchange(is_poll_scheduled_, true)) return;
    exchange_.schedule(capacity_poll_interval, [this] {
      is_poll_scheduled_ = false;
      if (paused_poll_count_ == 0) return send_rows();
      --paused_poll_count_;
      schedule_poll();
    });
  }

  void send_rows() {
    if (is_due_ || is_reconciled_) return;
    const auto transactions = rows_.get_transactions();
    // A single transaction gets its refusal at once, and so does a batch at a producer that is catching up.
    const bool waits_for_capacity = options_.is_batch && exchange_.get_service().get_heights().is_ready;
    const size_t capacity = std::min(slice_size_max_, waits_for_capacity ? exchange_.get_submit_capacity() : SIZE_MAX);
    SubmitRequest request{.reports_pending = true};
    std::vector<Transaction>& slice = request.transactions;
    while (slice.size() < capacity && sent_count_ < transactions.size()) slice.push_back(transactions[sent_count_++]);
    for (; slice.size() < capacity && !deferred_.empty(); deferred_.pop_front()) {
      slice.push_back(rows_.get_transaction(deferred_.front()));
    }
    if (!slice.empty()) exchange_.send_request(std::move(request));
    slice_size_max_ = std::min(slice_size_max_ * 3 / 2, submit_transaction_count_max);
    if (sent_count_ < transactions.size() || !deferred_.empty()) schedule_poll();
  }

  SubmittedRows::NonceStateLookup make_state_lookup() const {
    return [nonces = NonceStateReader(exchange_.get_service().get_executor()),
            &grant = exchange_.get_grant()](const TransactionKey& key) {
      // The row of a sender outside the token's scope awaits its refusal, and must not reveal whether its key is
      // used. One whose key cannot be read awaits its refusal too.
      return grant.can_submit_for(key.sender) ? nonces.find_state(key).value_or(NonceState::finalized)
                                              : NonceState::finalized;
    };
  }

  void refuse_unsent_rows() {
    rows_.refuse_rows(sent_count_, RefusalReason::overloaded);
    rows_.add_response(RefusalNotice{{deferred_.begin(), deferred_.end()}});
  }

  // A receipt arrives some time after its block is final. Meanwhile, its row is neither pending nor unknown.
  void finish_after_receipts() {
    if (is_reconciled_ || is_prefetching_) return;
    if (!std::exchange(is_due_, true)) return prefetch_unanswered_rows();
    if (!rows_.awaits_receipt(make_state_lookup())) finish();
  }

  // Their verification may not have read their pages yet.
  void prefetch_unanswered_rows() {
    refuse_unsent_rows();
    const auto wait_for_receipts = [this](std::monostate = {}) {
      is_prefetching_ = false;
      exchange_.schedule(receipt_timeout, [this] { finish(); });
      finish_after_receipts();
    };
    const std::shared_ptr<const IdStore> store = exchange_.get_service().get_id_store();
    std::vector<AccountSlot> slots = rows_.list_unanswered_slots();
    if (store->are_pages_cached(slots)) return wait_for_receipts();
    is_prefetching_ = true;
    exchange_.run_on_worker(
        [store, slots = std::move(slots)] {
          store->prefetch_pages(slots);
          return std::monostate();
        },
        wait_for_receipts);
  }

  void finish() {
    if (std::exchange(is_reconciled_, true)) return;
    const StatusAnswer heights = exchange_.get_service().get_heights();
    // The state of a replica that is not ready may have blocks that a restore has lost.
    const Height height = was_ready_ || heights.is_ready ? heights.finalized_height : 0;
    rows_.reconcile_rows(make_state_lookup(), height);
    // During the load of a snapshot, the executor has its height but no accounts.
    if (!heights.is_ready) rows_.refuse_rows(0, RefusalReason::not_ready);
    const auto self = shared_from_this();
    if (!rows_.has_attempts()) return respond([self, height] { return self->rows_.take_result(height); });
    exchange_.run_on_worker(
        [self, height] {
          return std::make_shared<LastAttemptLookup>(self->rows_.get_transactions(), self->rows_.take_result(height));
        },
        [self](std::shared_ptr<LastAttemptLookup> lookup) {
          self->last_attempts_ = std::move(lookup);
          self->last_attempts_->get_lookup().send_queries(self->exchange_,
                                                          [self] { self->respond_with_last_attempts(); });
        });
  }

  void respond_with_last_attempts() {
    respond([lookup = last_attempts_] { return lookup->take_result(); });
  }

  void respond(std::function<BatchResult()> take_result) {
    exchange_.finish([self = shared_from_this(), take_result = std::move(take_result),
                      hint = exchange_.get_service().get_pruned_hint()] {
      BatchResult result = take_result();
      return self->options_.is_batch ? make_batch_response(std::move(result))
                                     : make_submission_response(self->rows_.get_transactions().front(), result, hint);
    });
  }

  /// Its session owns this object.
  HttpExchange& exchange_;
  SubmitOptions options_;
  SubmittedRows rows_;
  /// At the start of the request.
  const bool was_ready_ = exchange_.get_service().get_heights().is_ready;
  size_t sent_count_ = 0;
  /// The rows that were refused as overloaded, and are sent again until the timeout.
  std::deque<Refusal> deferred_;
  size_t slice_size_max_ = submit_transaction_count_max;
  int64_t paused_poll_count_ = 0;
  bool is_poll_scheduled_ = false;
  /// All rows have an answer, or the timeout has passed.
  bool is_due_ = false;
  bool is_prefetching_ = false;
  /// The rows take no more notices, and a worker may be reading them.
  bool is_reconciled_ = false;
  std::shared_ptr<LastAttemptLookup> last_attempts_;
};

Status start_submission(const HttpExchangePtr& exchange, HttpParameters& parameters, const std::string& body,
                        bool is_batch) {
  const std::string wait = parameters.take_text("wait").value_or("pending");
  if (wait != "pending" && wait != "final") parameters.reject_value("wait", wait, "pending or final");
  const SubmitOptions options{is_batch, wait == "final", parameters.take_timeout(default_timeout)};
  PROOFLEDGER_RETURN_IF_ERROR(parameters.finish());
  const auto parse = [is_batch](std::string_view text) {
    auto transactions = is_batch
                            ? parse_batch_json(text)
                            : parse_transaction_json(text).map([](const Transaction& one) { return std::vector{one}; });
    return std::move(transactions).map([](std::vector<Transaction> rows) { return SubmittedRows(std::move(rows)); });
  };
  exchange->parse_body(body, parse, [&exchange = *exchange, options](SubmittedRows rows) {
    std::make_shared<HttpSubmission>(exchange, options, std::move(rows))->start();
  });
  return {};
}

}  // namespace

Status submit_transaction(const HttpExchangePtr& exchange, HttpParameters& parameters, const std::string& body) {
  return start_submission(exchange, parameters, body, /*is_batch=*/false);
}

Status submit_batch(const HttpExchangePtr& exchange, HttpParameters& parameters, const std::string& body) {
  return start_submission(exchange, parameters, body, /*is_batch=*/true);
}

}  // namespace proofledger
