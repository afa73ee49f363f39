#include "recovery/timestamp_exchange.hpp"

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
  if (pruned_height == 0 || is_checking_) return;
  if (pruned_height == pruned_height_ && context_.holder.get_time() < next_check_time_) return;
  pruned_height_ = pruned_height;
  is_checking_ = true;
  run_job(
      queue_,
      [this] {
        return read_pruned_timestamps(context_.holder.runtime.file_system, data_directory_, chain_id_)
            .timestamps.last_height;
      },
      [this](Height recorded_height) {
        is_checking_ = false;
        const bool is_complete = recorded_height >= pruned_height_;
        next_check_time_ = context_.holder.get_time() + (is_complete ? check_interval : retry_interval);
        if (!is_complete) request_timestamps(pruned_height_);
      });
}

void TimestampExchange::request_timestamps(Height last_height) {
  if (std::exchange(requested_height_, last_height) != last_height) {
    votes_.clear();
    context_.holder.runtime.logger.info("fetching the timestamps up to height {} from archives in {} failure domains",
                                        last_height, domain_count_min_);
  }
  for (const uint32_t index : context_.list_claiming_holders(1, last_height)) {
    if (context_.get_holder(index).is_archive) context_.send(index, TimestampsRequest{last_height});
  }
}

void TimestampExchange::handle_response(uint32_t sender_index, TimestampsResponse response) {
  if (requested_height_ != response.pruned.timestamps.last_height || !context_.list_sources().contains(sender_index) ||
      !context_.get_holder(sender_index).is_archive) {
    return;
  }
  const Hash response_hash = hash_values(HashDomain("proofledger pruned timestamps"), response);
  votes_[sender_index] = {context_.get_holder(sender_index).failure_domain, response_hash};
  std::set<uint32_t> failure_domains;
  for (const auto& [index, vote] : votes_) {
    if (vote.response_hash == response_hash) failure_domains.insert(vote.failure_domain);
  }
  if (failure_domains.size() < domain_count_min_) return;
  requested_height_.reset();
  queue_.submit(
      [this, pruned = std::move(response.pruned)] {
        write_pruned_timestamps(context_.holder.runtime.file_system, data_directory_, chain_id_, pruned);
      },
      [] {});
}

void TimestampExchange::handle_request(uint32_t sender_index, const TimestampsRequest& request) {
  if (!context_.get_holder(context_.holder.self_index).is_archive ||
      context_.get_queued_size(sender_index) > queued_size_max || !served_indexes_.insert(sender_index).second) {
    return;
  }
  run_job(
      queue_,
      [this, request, &index = context_.host.get_timestamp_index()] {
        return index.read_prefix(request.last_height, context_.outcome_index.get_gap());
      },
      [this, sender_index](Result<PrunedTimestamps> pruned) {
        served_indexes_.erase(sender_index);
        if (!pruned || pruned->timestamps.runs.size() > transferred_run_count_max) return;
        context_.send(sender_index, TimestampsResponse{std::move(*pruned)});
      });
}

}  // namespace proofledger
