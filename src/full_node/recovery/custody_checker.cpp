#include "recovery/custody_checker.hpp"

namespace proofledger {
namespace {

constexpr Duration answer_timeout = 5s;

}  // namespace

void CustodyChecker::start_check(Request request) {
  CustodyCheck message{.heights = request.heights};
  context_.holder.runtime.random.fill_bytes(message.nonce.bytes);
  run_job(
      queue_, [this, message] { return compute_custody_digest(context_, message); },
      [this, request = std::move(request), nonce = message.nonce](Result<CustodyDigest> own) mutable {
        if (!own) return request.on_done(tl::unexpected(own.error()));
        send_check({std::move(request), nonce, {.own = std::move(*own)}});
      });
}

void CustodyChecker::send_check(Check check) {
  check_ = std::move(check);
  const CustodyCheck message{check_->nonce, check_->report.own.stored_heights};
  if (message.heights.empty() || check_->request.holders.empty()) return finish_check();
  for (const uint32_t index : check_->request.holders) context_.send(index, message);
  context_.holder.runtime.scheduler.schedule(answer_timeout, [this, nonce = message.nonce] {
    if (!check_ || check_->nonce != nonce) return;
    for (const uint32_t index : check_->request.holders) record_failure(index, "it did not answer");
    finish_check();
  });
}

void CustodyChecker::handle_answer(uint32_t sender_index, const CustodyAnswer& answer) {
  if (!check_ || check_->nonce != answer.nonce || check_->request.holders.erase(sender_index) == 0) return;
  const Request& request = check_->request;
  Report& report = check_->report;
  if (answer.digest == bind_custody_digest(report.own.digest, sender_index)) {
    report.passed_holders.push_back(sender_index);
  } else {
    record_failure(sender_index, answer.digest ? "its answer is wrong" : "it lacks a block or header");
  }
  if (request.holders.empty() || (request.is_sufficient && request.is_sufficient(report.passed_holders))) {
    finish_check();
  }
}

void CustodyChecker::record_failure(uint32_t holder_index, std::string_view reason) {
  ++failure_count_;
  const std::vector<Height>& heights = check_->report.own.stored_heights;
  context_.holder.runtime.logger.warn("{} failed the custody challenge of heights {} to {}: {}",
                                      format_node_id(make_producer_id(holder_index)), heights.front(), heights.back(),
                                      reason);
}

void CustodyChecker::finish_check() {
  Check check = std::move(*check_);
  check_.reset();
  check.request.on_done(std::move(check.report));
}

}  // namespace proofledger
