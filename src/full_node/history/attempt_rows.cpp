#include "history/attempt_rows.hpp"

namespace proofledger {

void build_slot_rows(std::span<const BlockSummaryPtr> blocks, const std::function<void(const SlotRow&)>& on_row) {
  struct BatchRun {
    AttemptRun run;
    Height height = 0;
  };
  std::vector<BatchRun> runs;
  for (const BlockSummaryPtr& block : blocks) {
    for (const AttemptRun& run : block->attempt_runs) runs.push_back({run, block->height});
  }
  std::ranges::sort(runs, {}, [](const BatchRun& entry) { return entry.run.slot; });

  SlotRow row;
  for (auto begin = runs.begin(); begin != runs.end();) {
    row.slot = begin->run.slot;
    const std::span<const BatchRun> slot_runs(
        begin, std::find_if(begin, runs.end(), [&](const BatchRun& entry) { return entry.run.slot != row.slot; }));
    row.last_height = std::ranges::max(slot_runs, {}, &BatchRun::height).height;
    row.entries.clear();
    for (const auto& [run, height] : slot_runs) {
      row.entries.push_back({run.first_index, static_cast<uint8_t>(run.last_index - run.first_index), run.chunk_index,
                             static_cast<uint16_t>(row.last_height - height)});
    }
    on_row(row);
    begin += std::ssize(slot_runs);
  }
}

}  // namespace proofledger
