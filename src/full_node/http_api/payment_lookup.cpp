#include "http_api/payment_lookup.hpp"

#include <numeric>

namespace proofledger {
namespace {

/// Concurrent queries share one confirmation of the state.
constexpr size_t running_query_count_max = 32;

}  // namespace

PaymentLookup::PaymentLookup(std::vector<PaymentRequest> requests, ProofScope proof_scope)
    : proof_scope_(proof_scope), row_indexes_(requests.size()) {
  std::iota(row_indexes_.begin(), row_indexes_.end(), 0);
  std::ranges::stable_sort(row_indexes_, {}, [&](size_t index) { return requests[index].account_id; });
  requests_.reserve(requests.size());
  for (const size_t index : row_indexes_) {
    const size_t position = requests_.size();
    if (position == 0 || requests_.back().account_id != requests[index].account_id ||
        position - unsent_parts_.back().begin == lookup_key_count_max) {
      unsent_parts_.push_back({position});
    }
    requests_.push_back(std::move(requests[index]));
    unsent_parts_.back().end = requests_.size();
  }
}

size_t PaymentLookup::count_accounts() const {
  return static_cast<size_t>(std::ranges::count_if(unsent_parts_, [this](const Part& part) {
    return part.begin == 0 || requests_[part.begin - 1].account_id != requests_[part.begin].account_id;
  }));
}

void PaymentLookup::send_queries(HttpExchange& exchange, const Callback& on_done) {
  // Queries of a token with a quota would only compete for it.
  const size_t count_max = exchange.get_grant().queries_per_second ? 1 : running_query_count_max;
  for (; !error_ && !unsent_parts_.empty() && running_count_ < count_max; ++running_count_) {
    const Part part = unsent_parts_.front();
    unsent_parts_.pop_front();
    PaymentsQuery query{.account_id = requests_[part.begin].account_id, .proof_scope = proof_scope_};
    for (size_t index = part.begin; index < part.end; ++index) query.ids.push_back(requests_[index].id);
    exchange.send_query(std::move(query), [self = shared_from_this(), &exchange, part, on_done](const Answer& answer) {
      --self->running_count_;
      self->add_answer(part, answer);
      self->send_queries(exchange, on_done);
    });
  }
  if (running_count_ == 0) on_done();
}

void PaymentLookup::add_answer(const Part& part, const Answer& answer) {
  const auto* error = std::get_if<QueryError>(&answer);
  if (error == nullptr) {
    answers_.emplace_back(part, std::get<PaymentsAnswer>(answer));
  } else if (error->code == "answer_too_large" && part.end - part.begin > 1) {
    const size_t middle = std::midpoint(part.begin, part.end);
    unsent_parts_.push_back({part.begin, middle});
    unsent_parts_.push_back({middle, part.end});
  } else if (!error_) {
    error_ = *error;
  }
}

std::vector<std::optional<RowResult>> PaymentLookup::take_rows(BatchResult& result) {
  std::vector<std::optional<RowResult>> rows(requests_.size());
  for (auto& [part, answer] : answers_) {
    result.finalized_height = std::min(result.finalized_height, answer.transactions.finalized_height);
    const auto requests = std::span(requests_).subspan(part.begin, part.end - part.begin);
    size_t index = part.begin;
    for (RowResult& row : add_payments_answer(requests, std::move(answer), result)) {
      rows[row_indexes_[index++]] = std::move(row);
    }
  }
  return rows;
}

}  // namespace proofledger
