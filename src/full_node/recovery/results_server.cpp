#include "recovery/results_server.hpp"

namespace proofledger {
namespace {

constexpr uint32_t request_count_max_per_holder = 32;
constexpr size_t queued_size_max = size_t{32} << 20;

}  // namespace

ResultsServer::ResultsServer(const RecoveryContext& context)
    : context_(context),
      queue_(context.holder.runtime.scheduler.create_job_queue("results-serve", 1)),
      request_counts_(producer_count_max) {}

void ResultsServer::handle_request(uint32_t sender_index, const ResultsRequest& request) {
  if (request_counts_[sender_index] >= request_count_max_per_holder ||
      context_.get_queued_size(sender_index) > queued_size_max) {
    return;
  }
  ++request_counts_[sender_index];
  run_job(
      queue_,
      [this, request] { return ResultsResponse{request.height, context_.outcome_index.find_results(request.height)}; },
      [this, sender_index](ResultsResponse response) {
        --request_counts_[sender_index];
        context_.send(sender_index, std::move(response));
      });
}

}  // namespace proofledger
