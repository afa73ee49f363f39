#include "recovery/timestamp_exchange.hpp"

#include "chain/copy_guarantee.hpp"
#include "recovery/message_limits.hpp"

namespace proofledger {
namespace {

/// A complete file is read again at this interval, to detect its deletion or corruption.
constexpr Duration check_interval = 10s;
constexpr Duration retry_interval = 1s;
constexpr size_t queued_size_max = size_t{4} << 20;

}  // namespace

TimestampExchange::TimestampExchange(const RecoveryContext& context, JobQueue& queue, uint32_t archive_count)
    : context_(context),
      queue_(queue),
      data_directory_(context.snapshot_directory.parent_path()),
      chain_id_(context.holder.chain->chain_id),
      domain_count_min_(archive_count - 1) {}

void TimestampExchange::update() {
  const Height pruned_height = context_.header_store.get_pruned_height();
  const bool has_gap = context_.outcome_index.get_gap().first_height != 0;
  const Height final_height = context_.pipeline.get_finalized_height();
  if ((pruned_height == 0 && final_height == 0) || is_checking_) return;
  if (pruned_height == pruned_height_ && has_gap == had_gap_ && context_.holder.get_time() < next_check_time_) return;
  pruned_height_ = pruned_height;
  had_gap_ = has_gap;
  is_checking_ = true;
  run_job(
      queue_,
      [this, pruned_height, final_height, &index = context_.host.get_timestamp_index()]() -> std::optional<Fetch> {
        index.scrub_files();
        const auto stored = read_pruned_timestamps(context_.holder.runtime.file_system, data_directory_, chain_id_);
        if (stored.timestamps.last_height < pruned_height) return Fetch{pruned_height, Fetch::Cause::pruning};
        const auto prefix = index.read_prefix(final_height);
        if (prefix || prefix.error().code != "unavailable") return std::nullopt;
        return Fetch{final_height, Fetch::Cause::loss};
      },
      [this, has_gap](std::optional<Fetch> fetch) {
        is_checking_ = false;
        const bool is_loss = fetch && fetch->cause == Fetch::Cause::loss;
        const bool had_loss = std::exchange(had_loss_, is_loss);
        // A repair has proofs, so it gets one check_interval, unless an index gap shows that it has failed.
        if (is_loss && !had_loss && !has_gap) fetch.reset();
        next_check_time_ = context_.holder.get_time() + (fetch ? retry_interval : check_interval);
        if (fetch) return request_timestamps(*fetch);
        fetch_.reset();
      });
}

std::set<uint32_t> TimestampExchange::list_sources(const Fetch& fetch) const {
  if (fetch.cause == Fetch::Cause::loss) return context_.list_claiming_holders(fetch.last_height, 0);
  std::set<uint32_t> indexes = context_.list_claiming_holders(1, fetch.last_height);
  std::erase_if(indexes, [&](uint32_t index) { return !context_.get_holder(index).is_archive; });
  return indexes;
}

void TimestampExchange::request_timestamps(Fetch fetch) {
  const bool is_loss = fetch.cause == Fetch::Cause::loss;
  const bool is_same_loss = is_loss && fetch_ && fetch_->cause == fetch.cause;
  // Only responses for one height can agree, so the height stays until a source prunes it.
  if (is_same_loss && list_sources(*fetch_) == list_sources(fetch)) fetch = *fetch_;
  if (std::exchange(fetch_, fetch) != fetch) {
    votes_.clear();
    if (!is_same_loss) {
      context_.holder.runtime.logger.info("fetching the timestamps up to height {} from {} in {} failure domains",
                                          fetch.last_height, is_loss ? "holders" : "archives", domain_count_min_);
    }
  }
  for (const uint32_t index : list_sources(fetch)) context_.send(index, TimestampsRequest{fetch.last_height});
}

void TimestampExchange::handle_response(uint32_t sender_index, TimestampsResponse response) {
  if (!fetch_ || fetch_->last_height != response.pruned.timestamps.last_height ||
      !list_sources(*fetch_).contains(sender_index)) {
    return;
  }
  const Hash response_hash = hash_values(HashDomain("proofledger pruned timestamps"), response);
  votes_[sender_index] = {context_.get_holder(sender_index).failure_domain, response_hash};
  std::set<uint32_t> failure_domains;
  size_t vote_count = 0;
  for (const auto& [index, vote] : votes_) {
    if (vote.response_hash != response_hash) continue;
    failure_domains.insert(vote.failure_domain);
    ++vote_count;
  }
  if (failure_domains.size() < domain_count_min_) return;
  // Fewer than a third of the holders lie.
  if (fetch_->cause == Fetch::Cause::loss && 3 * vote_count < count_holders(context_.holder.chain->membership)) return;
  fetch_.reset();
  queue_.submit(
      [this, pruned = std::move(response.pruned)] {
        write_pruned_timestamps(context_.holder.runtime.file_system, data_directory_, chain_id_, pruned);
      },
      [] {});
}

void TimestampExchange::handle_request(uint32_t sender_index, const TimestampsRequest& request) {
  if (context_.get_queued_size(sender_index) > queued_size_max || !served_indexes_.insert(sender_index).second) {
    return;
  }
  run_job(
      queue_,
      [request, &index = context_.host.get_timestamp_index()] { return index.read_prefix(request.last_height); },
      [this, sender_index](Result<PrunedTimestamps> pruned) {
        served_indexes_.erase(sender_index);
        if (!pruned || pruned->timestamps.runs.size() > transferred_run_count_max) return;
        context_.send(sender_index, TimestampsResponse{std::move(*pruned)});
      });
}

}  // namespace proofledger
