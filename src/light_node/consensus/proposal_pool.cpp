#include "consensus/proposal_pool.hpp"

namespace proofledger {
namespace {

constexpr size_t entry_count_max = 4 * pipeline_depth;

}  // namespace

Status check_proposal_shape(const Proposal& proposal, const Vote& vote, const Join& view_join) {
  PROOFLEDGER_RETURN_IF_ERROR(check_justify_is_recent(vote, view_join));
  PROOFLEDGER_RETURN_IF_ERROR(check_order(proposal));
  if (!proposal.extension) return {};
  const Height justify_height = get_commit_tip(proposal.justify.vote).height;
  const std::vector<BlockHeader>& headers = proposal.extension->headers;
  if (headers.empty() || headers.size() > extension_header_count_max || headers.front().height <= justify_height ||
      make_reference(headers.back()) != proposal.commit_tip) {
    return make_error("extension_misplaced",
                      "{} headers do not lead from above height {} to the commit tip at height {}", headers.size(),
                      justify_height, proposal.commit_tip.height);
  }
  return {};
}

bool ProposalPool::is_full() const {
  return entries_.size() >= entry_count_max;
}

void ProposalPool::add_entry(const std::shared_ptr<Entry>& entry) {
  entries_.emplace(entry->vote.rank.round, entry);
  const std::optional<ChainExtension>& extension = entry->signed_proposal.proposal.extension;
  if (!extension) {
    entry->stage = Stage::extension_verified;
    return;
  }
  for (const BlockHeader& header : extension->headers) dependencies_.headers.add_header(header);
}

void ProposalPool::reject_entry(Entry& entry, const Error& error, RejectionBasis basis) {
  if (entry.stage == Stage::rejected) return;
  entry.stage = Stage::rejected;
  dependencies_.on_rejected(entry.vote.rank.view, error, basis);
}

void ProposalPool::advance() {
  for (const auto& [round, entry] : Entries(entries_)) {
    if (entry->stage == Stage::waiting) verify_entry_extension(entry);
    if (entry->stage == Stage::extension_verified && entry->justify) link_entry(*entry);
  }
}

void ProposalPool::verify_entry_extension(const std::shared_ptr<Entry>& entry) {
  // The job reads only the proposal, which never changes.
  const ChainExtension& extension = *entry->signed_proposal.proposal.extension;
  const HeaderTree::Key parent_key = HeaderTree::get_parent_key(extension.headers.front());
  const std::optional<BlockHeader> parent = dependencies_.headers.find_header(parent_key);
  if (!parent) {
    dependencies_.finality.fetch_header(parent_key);
    return;
  }
  entry->stage = Stage::verifying_extension;
  const Vote& justify = entry->signed_proposal.proposal.justify.vote;
  const auto custody_block =
      justify.rank.view == entry->vote.rank.view ? std::optional(get_block_key(justify.tip)) : std::nullopt;
  run_job(
      dependencies_.context.crypto_queue,
      [this, &extension, parent, custody_block] {
        return verify_extension(dependencies_.context.chain, dependencies_.verifier, *parent, extension, custody_block);
      },
      [this, &extension, entry](const Status& status) {
        if (!status) {
          reject_entry(*entry, status.error(), RejectionBasis::proposal);
          return;
        }
        for (const BlockHeader& header : extension.headers)
          dependencies_.headers.add_verified_header(header, extension.custody.generation);
        dependencies_.headers.add_custody(extension.custody);
        if (entry->stage != Stage::rejected) entry->stage = Stage::extension_verified;
        dependencies_.on_job_finished();
      });
}

void ProposalPool::link_entry(Entry& entry) {
  const Vote& vote = entry.vote;
  const Status status = check_evidence(vote, entry.justify->vote, dependencies_.headers, /*generation_min=*/0);
  if (status) {
    entry.stage = Stage::verified;
    return;
  }
  // A proposal between the justify and this one may still bring the missing blocks.
  const uint64_t justify_round = vote.justify_rank.view == vote.rank.view ? vote.justify_rank.round : 0;
  for (uint64_t round = justify_round + 1; round < vote.rank.round; ++round) {
    const auto earlier = entries_.find(round);
    if (earlier == entries_.end() || earlier->second->stage < Stage::extension_verified) return;
  }
  reject_entry(entry, status.error(), RejectionBasis::local_state);
}

}  // namespace proofledger
