#include "replica/fork_guard.hpp"

#include "api/messages.hpp"
#include "membership/abandoned_marker.hpp"

namespace proofledger {

ForkGuard::ForkGuard(const HolderContext& context, const HeaderStore& store, const HolderChains& chains,
                     const ChainDirectory& directory)
    : context_(context),
      store_(store),
      chains_(chains),
      directory_(directory),
      queue_(context.runtime.scheduler.create_job_queue("fork-guard", 1)),
      marker_(context, directory.marker_path, abandoned_marker_format) {
  if (directory.previous_marker_path.empty()) return;
  abandoned_proof_ =
      HolderFile<FinalityProof>(context, directory.previous_marker_path, abandoned_marker_format).read_value();
  if (abandoned_proof_ && abandoned_proof_->headers.empty()) abandoned_proof_.reset();
}

void ForkGuard::update() {
  if (const std::optional<Height> height = chains_.find_conflict_height()) abandon_chain(*height);
}

void ForkGuard::handle_refuted_handover(const FinalityProof& proof) {
  // An operator can restore the backup of a replaced chain, and continue that. One honest holder shows this.
  size_t sharing_count = 0;
  for (uint32_t index = 0; index < context_.peers.get_count(); ++index) sharing_count += chains_.shares_chain(index);
  if (sharing_count <= chains_.get_faulty_count_max()) abandon_chain(proof.headers.front().height);
}

void ForkGuard::abandon_chain(Height height) {
  if (std::exchange(is_abandoning_, true)) return;
  context_.runtime.logger.error(
      "the holders have replaced the final block at height {}: keeping the lost chain in {}, and syncing again", height,
      directory_.path.string());
  run_job(
      // Without a readable certificate there is nothing to report, but the chain is lost all the same.
      queue_, [this, height] { return store_.read_finality_proof(height, 1).value_or(FinalityProof()); },
      [this](FinalityProof proof) { marker_.write_value(std::move(proof), [this] { needs_restart_ = true; }); });
}

void ForkGuard::abandon_unlinkable_chain() {
  if (std::exchange(is_abandoning_, true)) return;
  context_.runtime.logger.error("no holder has the headers at height {} and the next: keeping {}, and syncing again",
                                store_.get_last_header().height, directory_.path.string());
  marker_.write_value({}, [this] { needs_restart_ = true; });
}

void ForkGuard::report_to_holder(uint32_t index) const {
  if (!abandoned_proof_) return;
  context_.peers.send(index, Channel::client,
                      encode_shared<ClientRequest>(QueryRequest{.query = ConflictReport{*abandoned_proof_}}));
}

}  // namespace proofledger
