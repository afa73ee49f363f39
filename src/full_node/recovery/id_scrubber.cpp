#include "recovery/id_scrubber.hpp"

#include "ids/id_page_file.hpp"

namespace proofledger {
namespace {

/// At most 2,560 reads and 13 MB a second.
constexpr size_t step_bucket_count = 256;
constexpr Duration step_interval = 100ms;

}  // namespace

void IdScrubber::update() {
  const std::shared_ptr<IdStore>& store = context_.pipeline.get_id_store();
  if (is_reading_ || !store->has_pages() || store->has_failed() || context_.holder.get_time() < next_step_time_) return;
  if (queue_ == nullptr) queue_ = &context_.holder.runtime.scheduler.create_job_queue("id-scrub", 1);
  if (!pass_start_time_) pass_start_time_ = context_.holder.get_time();
  is_reading_ = true;
  run_job(
      *queue_,
      [this, store] {
        try {
          return store->scrub_pages(cursor_, step_bucket_count);
        } catch (const IdPageError&) {
          return true;
        }
      },
      [this](bool has_more_buckets) {
        is_reading_ = false;
        next_step_time_ = context_.holder.get_time() + step_interval;
        if (has_more_buckets) return;
        ++pass_count_;
        cursor_ = {};
        next_step_time_ = std::max(next_step_time_, *std::exchange(pass_start_time_, std::nullopt) + pass_interval_);
      });
}

void IdScrubber::add_status(NodeStatus& status) const {
  const std::shared_ptr<IdPageDirectory>& directory = context_.pipeline.get_id_store()->get_page_directory();
  status.numbers["id_page_bytes"] = directory ? directory->get_file_size_total() : 0;
  status.numbers["id_page_reads_total"] = directory ? directory->get_read_count() : 0;
  status.numbers["id_scrub_passes_total"] = pass_count_;
}

}  // namespace proofledger
