#include "replication/holder_chains.hpp"

#include <numeric>

#include "availability/answer_quorums.hpp"

namespace proofledger {
namespace {

constexpr size_t claim_count_max = 64;
constexpr Duration request_timeout = 1s;

}  // namespace

HolderChains::HolderChains(const HolderContext& context, const HeaderStore& store)
    : context_(context), store_(store), queue_(context.runtime.scheduler.create_job_queue("chain-compare", 1)) {}

void HolderChains::reset_holder(uint32_t index) {
  holders_[index] = {.link_number = holders_[index].link_number + 1,
                     .required_height = store_.get_last_header().height};
}

void HolderChains::add_claim(uint32_t index, const ReleasedHeader& claim) {
  Holder& holder = holders_[index];
  holder.released_height = std::max(holder.released_height.value_or(0), claim.height);
  holder.claims.push_back(claim);
  if (holder.claims.size() > claim_count_max) holder.claims.pop_front();
  context_.request_update();
}

size_t HolderChains::get_faulty_count_max() const {
  return (compute_answer_quorums(context_.chain->membership).holder_count - 1) / 3;
}

std::optional<Height> HolderChains::find_released_height(uint32_t index) const {
  const Holder& holder = holders_[index];
  return holder.conflict_height || !context_.chain->is_member(make_producer_id(index)) ? std::nullopt
                                                                                       : holder.released_height;
}

std::optional<Height> HolderChains::find_released_height() const {
  std::vector<std::optional<Height>> heights(context_.peers.get_count());
  for (uint32_t index = 0; index < heights.size(); ++index) heights[index] = find_released_height(index);
  std::ranges::sort(heights, std::greater());
  return heights[get_faulty_count_max()];
}

std::optional<Hash> HolderChains::find_claimed_hash(uint32_t index, Height height) {
  Holder& holder = holders_[index];
  const auto claim = std::ranges::find(holder.claims, height, &ReleasedHeader::height);
  if (claim != holder.claims.end()) return claim->header_hash;
  const TimePoint now = context_.get_time();
  std::erase_if(holder.request_times, [&](const auto& entry) { return entry.second + request_timeout <= now; });
  if (holder.request_times.emplace(height, now).second) {
    context_.peers.send(index, Channel::replication, encode_shared<ReplicationMessage>(HeaderHashRequest{height}));
  }
  return std::nullopt;
}

bool HolderChains::confirm_header(const BlockHeader& header) {
  const Hash header_hash = hash_header(header);
  size_t pruned_count = 0;
  size_t unpruned_count = 0;
  size_t equal_count = 0;
  for (uint32_t index = 0; index < context_.peers.get_count(); ++index) {
    if (find_released_height(index) < header.height) continue;
    if (context_.peers.get_status(index).pruned_height >= header.height) {
      ++pruned_count;
    } else {
      ++unpruned_count;
      if (find_claimed_hash(index, header.height) == header_hash) ++equal_count;
    }
  }
  if (equal_count > get_faulty_count_max()) return true;
  // Fewer archives than that may have an old header. The holders that have pruned it have released its height.
  return pruned_count > get_faulty_count_max() && 2 * equal_count > unpruned_count;
}

bool HolderChains::is_header_unnamed(Height height) const {
  size_t count = 0;
  for (uint32_t index = 0; index < context_.peers.get_count(); ++index) {
    count += find_released_height(index) > height && context_.peers.is_live(index) &&
             context_.peers.get_status(index).pruned_height < height &&
             std::ranges::count(holders_[index].claims, height, &ReleasedHeader::height) == 0;
  }
  return count >= compute_answer_quorums(context_.chain->membership).read_count;
}

bool HolderChains::shares_chain(uint32_t index) const {
  return find_released_height(index) && holders_[index].common_height >= holders_[index].required_height;
}

std::optional<Height> HolderChains::select_height_to_compare(uint32_t index) const {
  const Holder& holder = holders_[index];
  if (!holder.released_height) return std::nullopt;
  const Height settled_height = std::max(holder.common_height, context_.peers.get_status(index).pruned_height);
  // A binary search finds the lowest conflict.
  const Height height = holder.conflict_height ? std::midpoint(settled_height, *holder.conflict_height)
                                               : std::min(*holder.released_height, store_.get_last_header().height);
  return height > settled_height ? std::optional(height) : std::nullopt;
}

void HolderChains::compare_chains() {
  if (is_comparing_) return;
  std::vector<Comparison> comparisons;
  for (uint32_t index = 0; index < context_.peers.get_count(); ++index) {
    const std::optional<Height> height = select_height_to_compare(index);
    const std::optional<Hash> claimed_hash = height ? find_claimed_hash(index, *height) : std::nullopt;
    if (claimed_hash) comparisons.push_back({index, holders_[index].link_number, {*height, *claimed_hash}});
  }
  if (comparisons.empty()) return;
  is_comparing_ = true;
  run_job(
      queue_,
      [this, comparisons = std::move(comparisons)]() mutable {
        for (Comparison& comparison : comparisons) {
          const auto header = store_.read_header(comparison.claim.height);
          if (header) comparison.is_equal = hash_header(*header) == comparison.claim.header_hash;
        }
        return std::move(comparisons);
      },
      [this](const std::vector<Comparison>& results) {
        is_comparing_ = false;
        for (const Comparison& comparison : results) record_comparison(comparison);
      });
}

void HolderChains::record_comparison(const Comparison& comparison) {
  Holder& holder = holders_[comparison.index];
  if (holder.link_number != comparison.link_number || !comparison.is_equal) return;
  if (*comparison.is_equal) {
    holder.common_height = comparison.claim.height;
  } else {
    holder.conflict_height = comparison.claim.height;
  }
}

std::optional<Height> HolderChains::find_conflict_height() const {
  const Height last_height = store_.get_last_header().height;
  std::vector<Height> heights;
  size_t pruned_count = 0;
  for (uint32_t index = 0; index < context_.peers.get_count(); ++index) {
    const std::optional<Height>& height = holders_[index].conflict_height;
    if (height && !select_height_to_compare(index)) heights.push_back(*height);
    if (find_released_height(index) && context_.peers.get_status(index).pruned_height >= last_height) ++pruned_count;
  }
  const AnswerQuorums quorums = compute_answer_quorums(context_.chain->membership);
  if (heights.size() + pruned_count < quorums.read_count) return std::nullopt;
  // A holder that has pruned the stored heights cannot name a hash. As in confirm_header(), most of the others decide.
  const size_t faulty_count = get_faulty_count_max();
  if (heights.size() <= faulty_count && 2 * heights.size() <= quorums.holder_count - pruned_count) return std::nullopt;
  std::ranges::sort(heights);
  return heights[std::min(faulty_count, heights.size() - 1)];
}

}  // namespace proofledger
