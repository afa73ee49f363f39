#include "producer/standby_feeder.hpp"

#include <sys/socket.h>

#include "history/block_store.hpp"
#include "history/snapshot.hpp"
#include "producer/state_loader.hpp"

namespace proofledger {
namespace {

constexpr Duration poll_interval = 5ms;

}  // namespace

StandbyFeeder::StandbyFeeder(const Runtime& runtime, const LedgerNode& node, const OutcomeIndex& index,
                             std::filesystem::path ledger_directory, Descriptor socket)
    : runtime_(runtime),
      node_(node),
      index_(index),
      ledger_directory_(std::move(ledger_directory)),
      socket_(std::move(socket)),
      thread_([this](const std::stop_token& stop_token) {
        Status status;
        try {
          status = send_blocks(stop_token);
        } catch (const IoError& error) {
          status = make_error("io_error", "{}", error.what());
        }
        if (!status) runtime_.logger.error("cannot send the standby its blocks: {}", status.error().message);
        has_failed_ = !status;
      }) {}

StandbyFeeder::~StandbyFeeder() {
  ::shutdown(socket_.get_number(), SHUT_RDWR);
}

std::optional<Height> StandbyFeeder::get_height() const {
  const Height height = requested_height_;
  return height == 0 ? std::nullopt : std::optional(height - 1);
}

StandbyStart StandbyFeeder::read_start() const {
  const EpochSource& epochs = node_.get_epochs();
  StandbyStart start{ledger_directory_, epochs.read_handovers(0, SIZE_MAX), epochs.find_chain(0)->genesis_header};
  for (const Height height :
       list_snapshots(runtime_.file_system, get_snapshot_directory({.data_directory = ledger_directory_}))) {
    const auto header = node_.get_header_store().read_header(height);
    if (!header) continue;
    start.header = *header;
    break;
  }
  return start;
}

// An indexed block is final and released, and the index must reach the state with which the successor starts.
Status StandbyFeeder::send_blocks(const std::stop_token& stop_token) {
  const StandbyStart start = read_start();
  if (!send_record(socket_, encode(start))) return {};
  // Each block is read while the standby executes the previous one.
  for (Height height = start.header.height + 1;; ++height) {
    Bytes header_record;
    Bytes block_record;
    const auto read_records = [&]() -> Status {
      if (!header_record.empty() || height > index_.get_indexed_height()) return {};
      return node_.get_header_store().read_header(height).and_then([&](const BlockHeader& header) {
        return node_.get_block_store().read_block({height, header.ordering_id}).map([&](const OrderedBlockPtr& block) {
          header_record = encode(header);
          block_record = encode(*block);
        });
      });
    };
    PROOFLEDGER_RETURN_IF_ERROR(read_records());
    if (receive_record(socket_) != encode(height)) return {};
    requested_height_ = height;
    while (header_record.empty()) {
      if (stop_token.stop_requested()) return {};
      std::this_thread::sleep_for(poll_interval);
      PROOFLEDGER_RETURN_IF_ERROR(read_records());
    }
    if (!send_record(socket_, header_record) || !send_record(socket_, block_record)) return {};
  }
}

}  // namespace proofledger
