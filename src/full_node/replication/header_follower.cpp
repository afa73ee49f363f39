#include "replication/header_follower.hpp"

namespace proofledger {
namespace {

/// It doubles with every third attempt.
constexpr Duration first_request_timeout = 250ms;
constexpr uint32_t timeout_doubling_count_max = 4;
/// After this many attempts, another damaged height has its turn.
constexpr uint32_t repair_attempt_count_max = 6;
/// After this many attempts, which take about 11 s, the next header counts as lost.
constexpr uint32_t extension_attempt_count_max = 12;
/// After this many attempts, which take about 2 s, the holders are asked for the hash of the last header once a second.
constexpr uint32_t comparison_attempt_count = 6;
/// They may repair that header meanwhile.
constexpr Duration unnamed_header_timeout = 10s;

}  // namespace

HeaderFollower::HeaderFollower(Dependencies dependencies)
    : dependencies_(std::move(dependencies)),
      store_queue_(context_.runtime.scheduler.create_job_queue("header-append", 1)),
      sync_queue_(context_.runtime.scheduler.create_job_queue("header-sync", 1)) {}

void HeaderFollower::update() {
  if (!skip_.is_storing) update_fetch(extension_, appended_height_ + 1);
  if (const auto height = find_skip_height()) {
    update_fetch(skip_, *height);
  } else if (!skip_.is_storing) {
    skip_ = {};
  }
  if (repair_.first_height != 0 && repair_.attempts.count <= repair_attempt_count_max) {
    return update_fetch(repair_, repair_.first_height);
  }
  if (repair_.is_storing) return;
  const Height previous_height = std::exchange(repair_, {}).first_height;
  if (const auto height = store_.find_damaged_height(previous_height)) update_fetch(repair_, *height);
}

std::optional<Height> HeaderFollower::find_skip_height() {
  const std::optional<TimePoint> unnamed_time = std::exchange(unnamed_time_, std::nullopt);
  if (extension_.is_storing || extension_.attempts.count <= comparison_attempt_count) return std::nullopt;
  const Height released_height = dependencies_.chains.find_released_height().value_or(0);
  if (released_height <= extension_.first_height) return std::nullopt;
  const Height height = store_.get_segment_start(released_height);
  if (height <= extension_.first_height) return std::nullopt;
  // No link will show that the stored headers belong to the holders' chain.
  if (appended_height_ == 0 || dependencies_.chains.confirm_header(store_.get_last_header())) {
    return extension_.attempts.count > extension_attempt_count_max ? std::optional(height) : std::nullopt;
  }
  if (dependencies_.chains.is_header_unnamed(appended_height_))
    unnamed_time_ = unnamed_time.value_or(context_.get_time());
  return std::nullopt;
}

bool HeaderFollower::is_chain_unlinkable() const {
  return unnamed_time_ && context_.get_time() >= *unnamed_time_ + unnamed_header_timeout;
}

void HeaderFollower::update_fetch(Fetch& fetch, Height first_height) {
  if (fetch.is_storing) return;
  if (fetch.first_height != first_height) fetch = {.first_height = first_height};
  for (const auto& [sender_index, proof] : fetch.proofs) {
    if (proof.certificate.vote.epoch <= context_.get_epoch() &&
        dependencies_.chains.confirm_header(proof.headers.back())) {
      return store_proof(fetch, sender_index);
    }
  }
  // Then an honest holder has the height, so a faulty one is never the only source.
  if (dependencies_.chains.find_released_height() < first_height) return;
  if (context_.get_time() >= fetch.retry_time || sources_.is_overdue(fetch.attempts)) request_proof(fetch);
}

void HeaderFollower::request_proof(Fetch& fetch) {
  const auto source_index = sources_.start_attempt(fetch.attempts, [&](uint32_t index) -> std::optional<Duration> {
    if (dependencies_.chains.find_released_height(index) < fetch.first_height ||
        context_.peers.get_status(index).pruned_height >= fetch.first_height) {
      return std::nullopt;
    }
    return context_.peers.is_live(index) ? 0s : first_request_timeout;
  });
  if (!source_index) return;
  fetch.rejected_senders.clear();
  const uint32_t doubling_count = std::min((fetch.attempts.count - 1) / 3, timeout_doubling_count_max);
  fetch.retry_time = context_.get_time() + first_request_timeout * (1 << doubling_count);
  context_.peers.send(*source_index, Channel::replication,
                      encode_shared<ReplicationMessage>(ProofRequest{fetch.first_height}));
}

void HeaderFollower::handle_response(uint32_t sender_index, ProofResponse response) {
  if (response.proof.headers.empty()) return;
  const Height first_height = response.proof.headers.front().height;
  Fetch& other_fetch = first_height == skip_.first_height ? skip_ : repair_;
  Fetch& fetch = first_height == extension_.first_height ? extension_ : other_fetch;
  if (first_height == 0 || first_height != fetch.first_height || fetch.rejected_senders.contains(sender_index)) return;
  fetch.proofs[sender_index] = std::move(response.proof);
  context_.request_update();
}

Status HeaderFollower::verify_and_store(const FinalityProof& proof, bool is_repair, bool is_skip) {
  const Epoch epoch = proof.certificate.vote.epoch;
  if (!verifying_chain_ || verifying_chain_->membership.epoch != epoch) {
    verifying_chain_ = dependencies_.epochs.find_chain(epoch);
  }
  if (!verifying_chain_) return make_error("not_found", "the hand-over to epoch {} is unreadable", epoch);
  PROOFLEDGER_RETURN_IF_ERROR(verify_finality_proof(*verifying_chain_, proof));
  if (is_repair) {
    // The holders' chain may differ from the stored one, whose headers must stay linked.
    const auto next_header = store_.read_header(proof.headers.back().height + 1);
    if (next_header) PROOFLEDGER_RETURN_IF_ERROR(verify_header_parent(proof.headers.back(), *next_header));
    store_.repair_headers(proof);
    return {};
  }
  if (!is_skip) PROOFLEDGER_RETURN_IF_ERROR(verify_header_parent(store_.get_last_header(), proof.headers.front()));
  store_.append(proof);
  return {};
}

void HeaderFollower::store_proof(Fetch& fetch, uint32_t sender_index) {
  fetch.is_storing = true;
  const bool is_repair = &fetch == &repair_;
  const auto proof = std::make_shared<const FinalityProof>(std::move(fetch.proofs.extract(sender_index).mapped()));
  run_job(
      store_queue_,
      [this, proof, is_repair, is_skip = &fetch == &skip_] { return verify_and_store(*proof, is_repair, is_skip); },
      [this, &fetch, proof, is_repair, sender_index](const Status& status) {
        fetch.is_storing = false;
        context_.request_update();
        if (!status) {
          fetch.proofs.erase(sender_index);
          fetch.rejected_senders.insert(sender_index);
          if (std::has_single_bit(++rejected_count_)) {
            context_.runtime.logger.warn("rejected the headers from height {} of {}: {}", fetch.first_height,
                                         format_node_id(make_producer_id(sender_index)), status.error().message);
          }
          return;
        }
        if (fetch.attempts.holder_index == sender_index) sources_.record_delivery(fetch.attempts);
        fetch = {};
        if (is_repair) return;
        appended_height_ = proof->headers.back().height;
        start_sync();
        dependencies_.on_appended(*proof);
      });
}

void HeaderFollower::start_sync() {
  if (synced_height_ == appended_height_ || std::exchange(is_syncing_, true)) return;
  sync_queue_.submit([this] { store_.sync(); },
                     [this, height = appended_height_] {
                       is_syncing_ = false;
                       synced_height_ = height;
                       context_.request_update();
                       start_sync();
                     });
}

}  // namespace proofledger
