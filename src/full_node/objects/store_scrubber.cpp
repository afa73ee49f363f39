#include "objects/store_scrubber.hpp"

#include "objects/chain_heads.hpp"
#include "objects/object_reads.hpp"

namespace proofledger {
namespace {

/// Of one step. At the default interval, that exceeds the 20 blocks a second of a busy chain.
constexpr size_t pass_object_count = 32;
constexpr size_t recent_run_count = 4;
constexpr size_t retried_object_count = 8;
/// A later pass finds the others again.
constexpr size_t unrepaired_count_max = 1024;
constexpr uint64_t head_check_step_count = 10;

/// Keeps `object` in `unrepaired_objects` exactly if `result` shows damage. Returns any other failure.
template <typename Object, typename Value>
Status record_result(std::set<Object>& unrepaired_objects, const Object& object, const Result<Value>& result) {
  if (result) {
    unrepaired_objects.erase(object);
    return {};
  }
  if (result.error().code != "shipping_blocked" && !is_object_damage(result.error()))
    return tl::unexpected(result.error());
  if (unrepaired_objects.size() < unrepaired_count_max) unrepaired_objects.insert(object);
  return {};
}

template <typename Object>
std::vector<Object> list_retried_objects(const std::set<Object>& objects) {
  return {objects.begin(), std::ranges::next(objects.begin(), retried_object_count, objects.end())};
}

}  // namespace

Result<StoreScrubber::Report> StoreScrubber::run_step(Height final_height, uint64_t generation,
                                                      const std::set<Height>& suspect_heights) {
  const uint64_t repair_count = shipper_.get_repair_count();
  const HeaderName head_name = shipper_.get_head_name();
  PROOFLEDGER_RETURN_IF_ERROR(retry_repairs());
  std::vector<BlockKey> suspect_keys;
  for (const Height height : suspect_heights) {
    if (const auto header = chain_.header_store.read_header(height); header && height <= head_name.height)
      suspect_keys.push_back({height, header->ordering_id});
  }
  PROOFLEDGER_RETURN_IF_ERROR(check_blocks(suspect_keys));
  const bool starts_pass = pending_blocks_.empty() && next_run_.height == 0;
  if (starts_pass || step_count_ % head_check_step_count == 0 || !report_.conflicting_head_keys.empty()) {
    PROOFLEDGER_RETURN_IF_ERROR(check_heads(final_height, generation));
    PROOFLEDGER_RETURN_IF_ERROR(check_gaps());
  }
  PROOFLEDGER_RETURN_IF_ERROR(check_recent_runs(head_name));
  PROOFLEDGER_RETURN_IF_ERROR(continue_pass(head_name));
  ++step_count_;
  report_.has_repaired = shipper_.get_repair_count() != repair_count;
  report_.unrepaired_height = 0;
  if (!unrepaired_runs_.empty()) report_.unrepaired_height = unrepaired_runs_.begin()->height;
  if (!unrepaired_blocks_.empty()) report_.unrepaired_height = unrepaired_blocks_.begin()->height;
  return report_;
}

Status StoreScrubber::check_heads(Height final_height, uint64_t generation) {
  const std::string& own_key = shipper_.get_head_key();
  if (shipper_.get_head_name().height != 0) {
    const auto head = read_verified_object(*store_, own_key, decode_object<ChainHead>);
    if (!head && !is_object_damage(head.error())) return tl::unexpected(head.error());
    if (!head) shipper_.request_head_repair();
  }
  const auto own_name = shipper_.read_header_name(final_height);
  if (!own_name || final_height == 0) return {};
  const auto names = store_->list_objects(keys_.get_head_prefix());
  PROOFLEDGER_RETURN_IF_ERROR(names);
  std::vector<std::string> conflicting_keys(names->size());
  const Status status = run_fallible_tasks(pool_, names->size(), [&](size_t index) -> Status {
    const std::string key = keys_.get_head_prefix() + (*names)[index];
    if (key == own_key) return {};
    return check_other_head(key, {generation, *own_name}).map([&](bool is_compatible) {
      if (!is_compatible) conflicting_keys[index] = key;
    });
  });
  PROOFLEDGER_RETURN_IF_ERROR(status);
  std::erase(conflicting_keys, "");
  report_.conflicting_head_keys = std::move(conflicting_keys);
  return {};
}

Result<bool> StoreScrubber::check_other_head(const std::string& key, const ChainHead& own_head) {
  const auto head = read_verified_object(*store_, key, decode_object<ChainHead>);
  if (!head && head.error().code == "not_found") return true;
  bool has_own_headers = true;
  const auto relation = head.and_then([&](const ChainHead& value) {
    return classify_head({store_}, keys_, value, own_head, [&](Height height) {
      auto header = chain_.header_store.read_header(height);
      has_own_headers = header.has_value();
      return header;
    });
  });
  if (relation) return *relation != HeadRelation::conflicting;
  // A holder that has pruned the fork cannot tell.
  if (!has_own_headers) return true;
  if (is_object_damage(relation.error())) return false;
  return tl::unexpected(relation.error());
}

Status StoreScrubber::check_gaps() {
  const auto names = store_->list_objects(keys_.get_gap_prefix());
  PROOFLEDGER_RETURN_IF_ERROR(names);
  for (const std::string& text : *names) {
    if (unrepaired_blocks_.size() == unrepaired_count_max) break;
    const HeaderName name = parse_header_name(text).value_or(HeaderName());
    const BlockKey key{name.height, name.header_hash};
    if (key.height == 0 || filled_gaps_.contains(key) || unrepaired_blocks_.contains(key)) continue;
    const auto header = chain_.header_store.read_header(key.height);
    if (!header || header->ordering_id != key.ordering_id) continue;
    PROOFLEDGER_RETURN_IF_ERROR(check_blocks({&key, 1}));
    if (!unrepaired_blocks_.contains(key)) filled_gaps_.insert(key);
  }
  return {};
}

Status StoreScrubber::retry_repairs() {
  for (const HeaderName& name : list_retried_objects(unrepaired_runs_)) PROOFLEDGER_RETURN_IF_ERROR(check_run(name));
  return check_blocks(list_retried_objects(unrepaired_blocks_));
}

Status StoreScrubber::check_recent_runs(const HeaderName& head_name) {
  const Height segment_end = round_down_to_object_segment(head_name.height);
  if (next_recent_run_.height <= segment_end || next_recent_run_.height > head_name.height)
    next_recent_run_ = head_name;
  for (size_t count = 0; count < recent_run_count && next_recent_run_.height > segment_end; ++count) {
    const auto run = check_run(next_recent_run_);
    PROOFLEDGER_RETURN_IF_ERROR(run);
    next_recent_run_ = run->entries.empty() ? HeaderName() : run->get_parent_name();
  }
  return {};
}

Status StoreScrubber::continue_pass(const HeaderName& head_name) {
  if (head_name.height == 0) return {};
  // The head falls if the shipper fills an emptied store again.
  const Height next_height = pending_blocks_.empty() ? next_run_.height : pending_blocks_.back().height;
  if (next_height == 0 || next_height > head_name.height) {
    pending_blocks_.clear();
    const uint64_t random_number = std::exchange(random_number_, std::nullopt).value_or(0);
    const Height segment_end = round_down_to_object_segment(random_number % head_name.height);
    next_run_ = segment_end == 0 ? head_name : shipper_.read_header_name(segment_end).value_or(head_name);
    is_full_pass_ = next_run_ == head_name;
  }
  for (size_t count = 0; count < pass_object_count && (next_run_.height != 0 || !pending_blocks_.empty());) {
    if (!pending_blocks_.empty()) {
      const size_t block_count = std::min(pending_blocks_.size(), pass_object_count - count);
      PROOFLEDGER_RETURN_IF_ERROR(check_blocks(std::span(pending_blocks_).last(block_count)));
      pending_blocks_.resize(pending_blocks_.size() - block_count);
      count += block_count;
      continue;
    }
    const auto run = check_run(next_run_);
    PROOFLEDGER_RETURN_IF_ERROR(run);
    ++count;
    for (const auto& [header, certificate] : run->entries)
      pending_blocks_.push_back({header.height, header.ordering_id});
    next_run_ =
        run->entries.empty()
            ? shipper_.read_header_name(round_down_to_object_segment(next_run_.height - 1)).value_or(HeaderName())
            : run->get_parent_name();
  }
  if (is_full_pass_ && next_run_.height == 0 && pending_blocks_.empty()) ++report_.pass_count;
  return {};
}

Result<HeaderRun> StoreScrubber::check_run(const HeaderName& name) {
  auto run = shipper_.verify_run(name);
  return record_result(unrepaired_runs_, name, run).map([&] { return std::move(run).value_or(HeaderRun()); });
}

Status StoreScrubber::check_blocks(std::span<const BlockKey> keys) {
  std::mutex mutex;
  return run_fallible_tasks(pool_, keys.size(), [&](size_t index) {
    const Status status = shipper_.verify_block(keys[index]);
    const std::lock_guard lock(mutex);
    return record_result(unrepaired_blocks_, keys[index], status);
  });
}

}  // namespace proofledger
