#include "producer/standby.hpp"

#include <future>

#include "base/hex.hpp"
#include "chain/epoch_history.hpp"
#include "producer/state_loader.hpp"

namespace proofledger {
namespace {

Status commit_final_block(Committer& committer, const BlockHeader& header, const ExecutedBlockPtr& block) {
  committer.append_block(block);
  if (committer.commit_block(header.height)->header != header) {
    return make_error("state_root_mismatch", "execution of block {} does not give the final header with state root {}",
                      header.height, format_hex(header.state_root));
  }
  committer.finalize(header.height);
  return {};
}

// As in a Pipeline, the state tree is on a second thread. A standby must outpace the peak load to catch up.
Status apply_blocks(const Descriptor& socket, LedgerState& state) {
  std::future<Status> commit = std::async(std::launch::deferred, [] { return Status(); });
  while (send_record(socket, encode(state.header.height + 1))) {
    const std::optional<Bytes> header_record = receive_record(socket);
    const std::optional<Bytes> block_record = receive_record(socket);
    if (!header_record || !block_record) break;
    const auto header = decode<BlockHeader>(*header_record);
    PROOFLEDGER_RETURN_IF_ERROR(header);
    const auto block =
        decode<BlockData>(*block_record).and_then([](BlockData data) { return assemble_block(std::move(data)); });
    PROOFLEDGER_RETURN_IF_ERROR(block);
    ExecutedBlockPtr executed = state.executor->replay_block((*block)->block, header->next_membership_hash);
    state.executor->finalize(header->height);
    state.header = *header;
    PROOFLEDGER_RETURN_IF_ERROR(commit.get());
    commit =
        std::async(std::launch::async, commit_final_block, std::ref(*state.committer), *header, std::move(executed));
  }
  return commit.get();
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
