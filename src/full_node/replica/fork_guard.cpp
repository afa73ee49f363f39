#include "replica/fork_guard.hpp"

#include "api/messages.hpp"

namespace proofledger {
namespace {

constexpr FileFormat marker_format{{'P', 'L', 'A', 'B', 'A', 'N', 'D', 'N'}, 1};

}  // namespace

ForkGuard::ForkGuard(const HolderContext& context, const HeaderStore& store, const HolderChains& chains,
                     const ChainDirectory& directory)
    : context_(context),
      store_(store),
      chains_(chains),
      directory_(directory),
      queue_(context.runtime.scheduler.create_job_queue("fork-guard", 1)),
      marker_(context, directory.marker_path, marker_format) {
  if (directory.previous_marker_path.empty()) return;
  abandoned_proof_ = HolderFile<FinalityProof>(context, directory.previous_marker_path, marker_format).read_value();
  if (abandoned_proof_ && abandoned_proof_->headers.empty()) abandoned_proof_.reset();
}

void ForkGuard::update() {
  const std::optional<Height> height = chains_.find_conflict_height();
  if (!height || std::exchange(is_abandoning_, true)) return;
  context_.runtime.logger.error(
      "the holders have replaced the final block at height {}: keeping the lost chain in {}, and syncing again",
      *height, directory_.path.string());
  run_job(
      // Without a readable certificate there is nothing to report, but the chain is lost all the same.
      queue_, [this, height] { return store_.read_finality_proof(*height, 1).value_or(FinalityProof()); },
      [this](FinalityProof proof) { marker_.write_value(std::move(proof), [this] { needs_restart_ = true; }); });
}

void ForkGuard::report_to_holder(uint32_t index) const {
  if (!abandoned_proof_) return;
  context_.peers.send(index, Channel::client,
                      encode_shared<ClientRequest>(QueryRequest{.query = ConflictReport{*abandoned_proof_}}));
}

}  // namespace proofledger
