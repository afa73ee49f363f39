#include "objects/block_shipper.hpp"

#include "objects/generation_starts.hpp"
#include "objects/object_reads.hpp"

namespace proofledger {
namespace {

Error make_blocked_error(const Error& cause) {
  return {"shipping_blocked", "this holder cannot read what the store lacks: " + cause.message};
}

}  // namespace

Status run_fallible_tasks(WorkerPool& pool, size_t task_count, const std::function<Status(size_t)>& run_task) {
  std::atomic<bool> has_failed = false;
  Status first_failure;
  pool.run_tasks(task_count, [&](size_t index) {
    if (has_failed) return;
    if (Status status = run_task(index); !status && !has_failed.exchange(true)) first_failure = std::move(status);
  });
  return first_failure;
}

BlockShipper::BlockShipper(const LocalChain& chain, ObjectStore& store, const std::string& head_name)
    : chain_(chain), store_(store), head_key_(keys_.get_head_prefix() + head_name) {}

Result<HeaderName> BlockShipper::read_header_name(Height height) const {
  if (height == 0 || height != chain_.header_store.get_pruned_height())
    return chain_.header_store.read_header(height).map(make_header_name).map_error(make_blocked_error);
  return chain_.header_store.read_header(height + 1)
      .map([&](const BlockHeader& child) { return HeaderName{height, child.parent_hash}; })
      .map_error(make_blocked_error);
}

Result<bool> BlockShipper::has_run(const HeaderName& name) const {
  return name.height == 0 ? true : store_.has_object(keys_.get_run_key(name));
}

Result<HeaderName> BlockShipper::find_shipped_segment(Height final_height) const {
  Height low = round_down_to_object_segment(chain_.header_store.get_pruned_height());
  Height high = std::max(low, round_down_to_object_segment(final_height));
  // The newest segment comes first, because a holder with a new disk gets its oldest headers last.
  for (Height height = high; low < high;
       height = round_down_to_object_segment(low + ((high - low) / 2) + object_segment_height_count - 1)) {
    const auto is_shipped = read_header_name(height).and_then(std::bind_front(&BlockShipper::has_run, this));
    PROOFLEDGER_RETURN_IF_ERROR(is_shipped);
    if (*is_shipped) {
      low = height;
    } else {
      high = height - object_segment_height_count;
    }
  }
  auto name = read_header_name(low);
  const auto is_shipped = name.and_then(std::bind_front(&BlockShipper::has_run, this));
  PROOFLEDGER_RETURN_IF_ERROR(is_shipped);
  if (*is_shipped) return name;
  return make_error("shipping_blocked", "the store lacks blocks up to height {}, which this holder has pruned", low);
}

Height BlockShipper::find_start_end(const Generation& generation, Height final_height) {
  if (const auto known = start_end_heights_.find(generation.number); known != start_end_heights_.end())
    return known->second;
  const BlockReader read_block = [this](const BlockKey& key) { return chain_.block_store.fetch_block(key, 1); };
  for (Height height = generation.lock_height + 1; height <= final_height; ++height) {
    const auto start = chain_.header_store.read_header(height).and_then(
        [&](const BlockHeader& header) { return read_retiring_start(header, read_block); });
    if (!start) return 0;
    if (!*start || (*start)->number != generation.number) continue;
    const auto proof = chain_.header_store.read_finality_proof(height, 1);
    return proof ? start_end_heights_[generation.number] = proof->headers.back().height : 0;
  }
  return 0;
}

bool BlockShipper::splits_recovery(Height height, Height final_height, std::span<const Generation> generations) {
  return std::ranges::any_of(generations, [&](const Generation& generation) {
    return generation.retired_account_count != 0 && generation.lock_height < height &&
           height < find_start_end(generation, final_height);
  });
}

bool BlockShipper::may_need_new_head(Height last_height, uint64_t generation) const {
  if (generation == 0) return false;
  if (written_head_.generation < generation) return true;
  const BlockReader read_block = [this](const BlockKey& key) { return chain_.block_store.fetch_block(key, 1); };
  for (Height height = shipped_name_->height + 1; height <= last_height; ++height) {
    const auto start = chain_.header_store.read_header(height).and_then(
        [&](const BlockHeader& header) { return read_generation_start(header, read_block); });
    if (!start || *start) return true;
  }
  return false;
}

Result<Height> BlockShipper::ship_next_blocks(Height final_height, std::span<const Generation> generations,
                                              std::span<const HeightRange> lost_ranges) {
  // Readers skip an unreachable store, and at height 0 the rest sends no request.
  if (!store_.is_reachable()) PROOFLEDGER_RETURN_IF_ERROR(store_.has_object(head_key_));
  // This also finds a bucket that was emptied, and shows whether an idle store is reachable.
  const Result<bool> has_last_run = shipped_name_ ? has_run(*shipped_name_) : false;
  PROOFLEDGER_RETURN_IF_ERROR(has_last_run);
  if (!*has_last_run) {
    const auto name = find_shipped_segment(final_height);
    PROOFLEDGER_RETURN_IF_ERROR(name);
    shipped_name_ = *name;
    const std::lock_guard lock(head_mutex_);
    written_head_.name = {};
  }
  const uint64_t generation = generations.empty() ? 0 : generations.back().number;
  bool is_head_allowed = false;
  while (!is_head_allowed && shipped_name_->height < final_height) {
    const Height last_height =
        std::min({final_height, shipped_name_->height + object_step_block_count,
                  round_down_to_object_segment(shipped_name_->height) + object_segment_height_count});
    is_head_allowed = !splits_recovery(last_height, final_height, generations);
    has_unpublished_start_ = has_unpublished_start_ || may_need_new_head(last_height, generation);
    const Status status = read_header_name(last_height).and_then([&](const HeaderName& name) {
      return ship_run(name, lost_ranges, !is_head_allowed || has_unpublished_start_);
    });
    // Another holder may ship what this one lacks.
    if (!status && status.error().code == "shipping_blocked") shipped_name_.reset();
    PROOFLEDGER_RETURN_IF_ERROR(status);
  }
  if (splits_recovery(shipped_name_->height, final_height, generations)) return written_head_.name.height;
  const ChainHead head{std::max(generation, written_head_.generation), *shipped_name_};
  if ((head != written_head_ || is_head_lost_) && head.name.height != 0) {
    PROOFLEDGER_RETURN_IF_ERROR(write_object(head_key_, seal_object(encode(head))));
    if (is_head_lost_.exchange(false)) ++repair_count_;
    const std::lock_guard lock(head_mutex_);
    written_head_ = head;
  }
  if (has_unpublished_start_ && head.name.height != 0) {
    PROOFLEDGER_RETURN_IF_ERROR(write_object(keys_.get_published_key(head.name), seal_object({})));
    has_unpublished_start_ = false;
  }
  return shipped_name_->height;
}

Status BlockShipper::ship_run(const HeaderName& last_name, std::span<const HeightRange> lost_ranges,
                              bool needs_split_marker) {
  const Result<bool> is_shipped = has_run(last_name);
  PROOFLEDGER_RETURN_IF_ERROR(is_shipped);
  if (!*is_shipped) {
    const Height first_height = shipped_name_->height + 1;
    const auto ship_block = [&](size_t index) -> Status {
      const auto header = chain_.header_store.read_header(first_height + index).map_error(make_blocked_error);
      PROOFLEDGER_RETURN_IF_ERROR(header);
      const BlockKey key{header->height, header->ordering_id};
      Status status = store_.has_object(keys_.get_block_key(key)).and_then([&](bool has_block) {
        return has_block ? Status() : upload_block(key);
      });
      const auto has_height = [&](const HeightRange& range) {
        return range.begin <= key.height && key.height < range.end;
      };
      if (status || status.error().code != "shipping_blocked" || std::ranges::none_of(lost_ranges, has_height))
        return status;
      return write_object(keys_.get_gap_key(key), seal_object({}));
    };
    PROOFLEDGER_RETURN_IF_ERROR(run_fallible_tasks(pool_, last_name.height - shipped_name_->height, ship_block));
    if (needs_split_marker) PROOFLEDGER_RETURN_IF_ERROR(write_object(keys_.get_split_key(last_name), seal_object({})));
    PROOFLEDGER_RETURN_IF_ERROR(upload_run(first_height, last_name));
  }
  shipped_name_ = last_name;
  return {};
}

Status BlockShipper::upload_block(const BlockKey& key) {
  const auto block = chain_.block_store.fetch_block(key, 1).map_error(make_blocked_error);
  PROOFLEDGER_RETURN_IF_ERROR(block);
  return write_object(keys_.get_block_key(key), encode_block_object(**block));
}

Result<HeaderRun> BlockShipper::read_local_run(Height first_height, Height last_height) const {
  HeaderRun run;
  std::shared_ptr<const ChainContext> context;
  for (Height height = first_height; height <= last_height;) {
    const auto proof = chain_.header_store.read_finality_proof(height, 1);
    PROOFLEDGER_RETURN_IF_ERROR(proof);
    for (const BlockHeader& header : proof->headers) {
      if (height++ > last_height) return run;
      run.entries.push_back({header});
      if (!context || context->membership.epoch != header.epoch) context = chain_.epochs.find_chain(header.epoch);
      if (context && !is_last_of_epoch(*context, header)) continue;
      const std::vector<Handover> handovers = chain_.epochs.read_handovers(header.epoch, 0);
      if (!context || handovers.empty())
        return make_error("not_found", "the hand-over for height {} is not stored yet", header.height);
      run.handovers.push_back(handovers.front());
    }
    run.entries.back().certificate = proof->certificate;
  }
  return run;
}

Status BlockShipper::upload_run(Height first_height, const HeaderName& last_name) {
  if (last_name.height % object_segment_height_count == 0)
    first_height = last_name.height - object_segment_height_count + 1;
  const auto run = read_local_run(first_height, last_name.height).map_error(make_blocked_error);
  PROOFLEDGER_RETURN_IF_ERROR(run);
  return write_object(keys_.get_run_key(last_name), seal_object(encode(*run)));
}

Status BlockShipper::write_object(const std::string& key, const Bytes& content) {
  return store_.write_object(key, content).map([&] { uploaded_size_ += content.size(); });
}

HeaderName BlockShipper::get_head_name() const {
  const std::lock_guard lock(head_mutex_);
  return written_head_.name;
}

void BlockShipper::request_head_repair() {
  is_head_lost_ = true;
}

template <typename Decode>
std::invoke_result_t<Decode, ByteSpan> BlockShipper::verify_or_repair(const std::string& key, const Decode& decode,
                                                                      const std::function<Status()>& upload) {
  if (auto value = read_verified_object(store_, key, decode); value || !is_object_damage(value.error())) return value;
  Status status = upload();
  if (!status && status.error().code == "shipping_blocked") {
    ObjectStores sources = chain_.block_store.get_stores();
    std::erase_if(sources, [&](const auto& store) { return store.get() == &store_ || !store->is_reachable(); });
    const auto copy = read_any_copy(sources, key, [&](ByteSpan content) {
      return decode(content).map([&](const auto&) { return Bytes(content.begin(), content.end()); });
    });
    if (copy) status = write_object(key, *copy);
  }
  PROOFLEDGER_RETURN_IF_ERROR(status);
  auto value = read_verified_object(store_, key, decode);
  if (value) ++repair_count_;
  return value;
}

Status BlockShipper::verify_range(const std::string& key, ByteSpan content) {
  const ByteRange range{content.size() / 2, content.size() / 4};
  const auto part = store_.read_object(key, range);
  if (!part && !is_object_damage(part.error())) return tl::unexpected(part.error());
  if (part && std::ranges::equal(*part, content.subspan(range.offset, range.size))) return {};
  return make_error("object_store_failed", "store {} does not deliver the {} bytes at offset {} of {}",
                    store_.get_name(), range.size, range.offset, key);
}

Status BlockShipper::verify_block(const BlockKey& key) {
  // The support of ranges belongs to the store, so a sample shows it.
  const bool is_sample = key.height % object_step_block_count == 1;
  const std::string object_key = keys_.get_block_key(key);
  const auto decode = [&](ByteSpan content) {
    return decode_block_object(content, key).map([&](const OrderedBlockPtr&) {
      return is_sample ? Bytes(content.begin(), content.end()) : Bytes();
    });
  };
  const Result<Bytes> content = verify_or_repair(object_key, decode, [&] { return upload_block(key); });
  PROOFLEDGER_RETURN_IF_ERROR(content);
  return is_sample ? verify_range(object_key, *content) : Status();
}

Result<HeaderRun> BlockShipper::verify_run(const HeaderName& name) {
  return verify_or_repair(
      keys_.get_run_key(name), [&](ByteSpan content) { return decode_header_run(content, name); },
      [&] { return upload_run(round_down_to_object_segment(name.height - 1) + 1, name); });
}

Status BlockShipper::verify_height(Height height) {
  const auto header = chain_.header_store.read_header(height);
  PROOFLEDGER_RETURN_IF_ERROR(header);
  Status block_status = verify_block({height, header->ordering_id});
  if (!block_status || height % object_segment_height_count != 0) return block_status;
  return verify_run(make_header_name(*header)).map([](const HeaderRun&) {});
}

}  // namespace proofledger
