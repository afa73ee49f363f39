#include "payout/chunk_sender.hpp"

#include <fmt/format.h>

#include "payout/ordered_pipeline.hpp"

namespace proofledger {
namespace {

ChunkOutcome send_each_chunk(size_t chunk_count, const std::function<ChunkOutcome(size_t)>& send_chunk,
                             const std::function<void(uint32_t)>& on_progress) {
  ChunkOutcome total;
  const auto add_outcome = [&](const ChunkOutcome& outcome) {
    if (outcome.error && (!total.error || outcome.error->code == "chain_mismatch")) total.error = outcome.error;
    total.finished_row_count += outcome.finished_row_count;
    on_progress(total.finished_row_count);
  };
  OrderedPipeline<ChunkOutcome> pipeline(add_outcome, network_task_window);
  for (size_t index = 0; index < chunk_count; ++index) {
    pipeline.wait_for_capacity();
    if (total.error) break;
    pipeline.start_task([&, index] { return send_chunk(index); });
  }
  pipeline.finish_tasks();
  return total;
}

}  // namespace

bool ChunkOutcome::add_result(std::string_view key, const PaymentResult& result) {
  const bool is_final = result.status != PaymentState::unknown;
  finished_row_count += is_final ? 1 : 0;
  if (!is_final && !error)
    error = {result.error->code, fmt::format("id {:?}: {}", std::string(key), result.error->message)};
  return is_final;
}

Status send_chunks(size_t chunk_count, const std::function<ChunkOutcome(size_t)>& send_chunk,
                   const std::function<void(uint32_t)>& on_progress) {
  for (uint32_t finished_count = 0;;) {
    const ChunkOutcome pass =
        send_each_chunk(chunk_count, send_chunk, [&](uint32_t count) { on_progress(finished_count + count); });
    if (!pass.error) return {};
    if (pass.error->code != "timeout" || pass.finished_row_count == 0) return tl::unexpected(*pass.error);
    finished_count += pass.finished_row_count;
  }
}

}  // namespace proofledger
