#include "producer/standby.hpp"

#include <poll.h>

#include "chain/epoch_history.hpp"
#include "execution/final_block_pipeline.hpp"
#include "producer/state_loader.hpp"

namespace proofledger {
namespace {

/// This many blocks are decoded, and their ids read, while an earlier one executes.
constexpr size_t prepared_block_count_max = 8;
/// A predecessor that sends nothing for this long has no next block yet.
constexpr int idle_timeout_ms = 10;

Result<CertifiedBlock> prepare_block(const Bytes& header_record, const Bytes& block_record,
                                     const std::shared_ptr<IdStore>& id_store) {
  const auto header = decode<BlockHeader>(header_record);
  PROOFLEDGER_RETURN_IF_ERROR(header);
  const auto ordered =
      decode<BlockData>(block_record).and_then([](BlockData data) { return assemble_block(std::move(data)); });
  PROOFLEDGER_RETURN_IF_ERROR(ordered);
  return CertifiedBlock{*header, (*ordered)->block, read_block_ids(id_store, *(*ordered)->block)};
}

bool is_idle(const Descriptor& socket) {
  pollfd request{.fd = socket.get_number(), .events = POLLIN};
  return ::poll(&request, 1, idle_timeout_ms) == 0;
}

// A standby must outpace the peak load to catch up. From then on it has no backlog, which would delay the switch.
Status apply_blocks(const Descriptor& socket, LedgerState& state) {
  FinalBlockPipeline pipeline(*state.executor, *state.committer, FinalBlockPipeline::RootCheck::last_of_group);
  std::deque<std::future<Result<CertifiedBlock>>> prepared_blocks;
  const auto advance = [&](bool leaves_backlog) -> Status {
    while (true) {
      const bool has_block = prepared_blocks.size() > (leaves_backlog ? prepared_block_count_max : 0);
      if (pipeline.should_finalize() || (!has_block && !leaves_backlog && !pipeline.is_empty())) {
        const Result<CommittedBlockPtr> committed = pipeline.finalize_block();
        PROOFLEDGER_RETURN_IF_ERROR(committed);
        state.header = (*committed)->header;
        continue;
      }
      if (!has_block) return {};
      Result<CertifiedBlock> block = prepared_blocks.front().get();
      prepared_blocks.pop_front();
      PROOFLEDGER_RETURN_IF_ERROR(block);
      pipeline.add_block(std::move(*block));
    }
  };
  for (Height height = state.header.height + 1; send_record(socket, encode(height)); ++height) {
    PROOFLEDGER_RETURN_IF_ERROR(advance(/*leaves_backlog=*/!is_idle(socket)));
    std::optional<Bytes> header_record = receive_record(socket);
    std::optional<Bytes> block_record = receive_record(socket);
    if (!header_record || !block_record) break;
    prepared_blocks.push_back(std::async(std::launch::async, prepare_block, std::move(*header_record),
                                         std::move(*block_record), state.id_store));
  }
  PROOFLEDGER_RETURN_IF_ERROR(advance(/*leaves_backlog=*/false));
  pipeline.stop();
  return {};
}

}  // namespace

Result<LedgerState> follow_predecessor(const Descriptor& socket, FileSystem& file_system, const ChainContext& chain,
                                       ProducerOptions options) {
  const std::optional<Bytes> start_record = receive_record(socket);
  if (!start_record) return LedgerState();
  const auto start = decode<StandbyStart>(*start_record);
  PROOFLEDGER_RETURN_IF_ERROR(start);
  EpochHistory epochs(std::make_shared<const ChainContext>(chain), std::nullopt);
  PROOFLEDGER_RETURN_IF_ERROR(epochs.add_handovers(start->handovers));
  options.data_directory = start->ledger_directory;
  Result<LedgerState> state = read_ledger_state(file_system, epochs, options, start->header);
  if (state) PROOFLEDGER_RETURN_IF_ERROR(apply_blocks(socket, *state));
  return state;
}

}  // namespace proofledger
