#include "proving/proof_pool.hpp"

#include <algorithm>

#include "proof/piece_selection.hpp"

namespace proofledger {
namespace {

constexpr size_t proof_bytes_max_per_source = size_t{32} << 20;

BlockKey get_block_key(const Statement& statement) {
  const Checkpoint& end = statement.end;
  if (end.is_block_boundary()) return {end.sealed_block.height, end.sealed_block.ordering_id};
  return {end.sealed_block.height + 1, end.open_ordering_id};
}

ProofRange get_range(const Statement& statement, const Block& block) {
  const uint32_t block_end = get_full_range(block).end;
  return {statement.begin.transaction_index,
          statement.end.is_block_boundary() ? block_end : statement.end.transaction_index};
}

bool contradicts(const Checkpoint& claimed, const Checkpoint& actual) {
  return claimed.sealed_block.height == actual.sealed_block.height &&
         claimed.transaction_index == actual.transaction_index && claimed != actual;
}

/// `pieces` are disjoint and within `range`.
bool is_covered(const ProofRange& range, std::span<const ProofPool::Piece> pieces) {
  uint32_t size = 0;
  for (const ProofPool::Piece& piece : pieces) size += piece.range.get_size();
  return !pieces.empty() && size == range.get_size();
}

}  // namespace

ProofPool::ProofPool(const HolderContext& context, const ProofVerifier& verifier)
    : context_(context),
      verifier_(verifier),
      verify_queue_(context.runtime.scheduler.create_job_queue("proof-check", 1)),
      proof_count_max_per_source_(
          std::max<size_t>(proof_bytes_max_per_source / context.chain->genesis.proof_profile.proof_size, 64)),
      sources_(producer_count_max) {}

void ProofPool::start_epoch() {
  for (auto& [key, entries] : std::exchange(entries_, {})) remove_entries(entries, [](const Entry&) { return true; });
  // A slot may have a new producer.
  for (Source& source : sources_) source.is_banned = false;
}

void ProofPool::publish_proof(Proof proof, const ProverReport& report) {
  const SharedBytes announcement = encode_shared<ProvingMessage>(ProofAnnouncement{proof, report});
  for (const uint32_t index : context_.chain->leader_candidates)
    context_.peers.send(index, Channel::proving, announcement);
  add_proof(context_.self_index, std::move(proof));
}

Status ProofPool::handle_announcement(uint32_t sender_index, Proof proof) {
  if (proof.statement.begin.sealed_block.height + 1 != get_block_key(proof.statement).height ||
      proof.argument.size() > context_.chain->genesis.proof_profile.proof_size) {
    return make_error("proof_announcement_invalid", "announced proof is oversized or not within one block");
  }
  Source& source = sources_[sender_index];
  if (source.is_banned || source.proof_count >= proof_count_max_per_source_ || !is_needed(proof.statement)) return {};
  ++source.proof_count;
  run_job(
      verify_queue_.get_sender_queue(sender_index),
      [this, proof = std::move(proof)]() mutable {
        return verifier_.verify(proof).map([&] { return std::move(proof); });
      },
      [this, sender_index, epoch = context_.get_epoch()](Result<Proof> verified) {
        --sources_[sender_index].proof_count;
        if (epoch != context_.get_epoch()) return;
        if (!verified) return ban_source(sender_index, verified.error().message);
        if (!is_banned(sender_index)) add_proof(sender_index, std::move(*verified));
      });
  return {};
}

bool ProofPool::is_needed(const Statement& statement) const {
  if (statement.context.epoch != context_.get_epoch()) return false;
  const BlockKey key = get_block_key(statement);
  const auto found = entries_.find(key);
  const auto is_sufficient = [&](const Entry& entry) {
    return entry.is_confirmed || entry.proof.statement == statement;
  };
  return key.height > pruned_height_ && (found == entries_.end() || std::ranges::none_of(found->second, is_sufficient));
}

void ProofPool::add_proof(uint32_t source_index, Proof proof) {
  if (!is_needed(proof.statement)) return;
  ++sources_[source_index].proof_count;
  ++added_count_;
  auto& entries = entries_[get_block_key(proof.statement)];
  entries.push_back({.proof = std::move(proof), .source_index = source_index});
  context_.request_update();
}

void ProofPool::resend_to(uint32_t peer_index) const {
  for (const auto& [key, entries] : entries_) {
    for (const Entry& entry : entries) {
      if (fits_chain(entry)) send_proof(peer_index, entry.proof);
    }
  }
}

bool ProofPool::resend_range(uint32_t peer_index, const Block& block, const ProofRange& range) const {
  const std::span<const Entry> entries = get_entries(block);
  const bool is_confirmed = !entries.empty() && entries.front().is_confirmed;
  const std::vector<Piece> pieces =
      is_confirmed ? std::vector{Piece{range, &entries.front().proof, entries.front().source_index}}
                   : select_pieces(block, range, {context_.self_index, peer_index});
  if (!is_covered(range, pieces)) return false;
  for (const Piece& piece : pieces) {
    if (piece.source_index != peer_index) send_proof(peer_index, *piece.proof);
  }
  return true;
}

void ProofPool::send_proof(uint32_t peer_index, const Proof& proof) const {
  context_.peers.send(peer_index, Channel::proving, encode_shared<ProvingMessage>(ProofAnnouncement{proof}));
}

void ProofPool::prune_through(Height height) {
  pruned_height_ = height;
  for (; !entries_.empty() && entries_.begin()->first.height <= height; entries_.erase(entries_.begin())) {
    remove_entries(entries_.begin()->second, [](const Entry&) { return true; });
  }
}

void ProofPool::evict_fork_proofs(const std::function<bool(const BlockKey&)>& is_executed) {
  const auto is_full = [&](const Source& source) { return source.proof_count >= proof_count_max_per_source_; };
  if (std::ranges::none_of(sources_, is_full)) return;
  const std::vector<Source> initial_sources = sources_;
  for (auto& [key, entries] : entries_) {
    if (is_executed(key)) continue;
    remove_entries(entries, [&](const Entry& entry) { return is_full(initial_sources[entry.source_index]); });
  }
  std::erase_if(entries_, [](const auto& entry) { return entry.second.empty(); });
}

std::span<const ProofPool::Entry> ProofPool::get_entries(const Block& block) const {
  const auto found = entries_.find(block.get_key());
  return found == entries_.end() ? std::span<const Entry>() : found->second;
}

std::vector<ProofPool::Piece> ProofPool::select_pieces(const Block& block, const ProofRange& range,
                                                       std::initializer_list<uint32_t> source_indexes) const {
  std::vector<Piece> pieces;
  for (const Entry& entry : get_entries(block)) {
    const ProofRange covered = get_range(entry.proof.statement, block);
    if (covered.begin < covered.end && range.contains(covered) &&
        (source_indexes.size() == 0 || std::ranges::count(source_indexes, entry.source_index) != 0))
      pieces.push_back({covered, &entry.proof, entry.source_index});
  }
  return select_disjoint_pieces(pieces);
}

bool ProofPool::is_range_proven(const Block& block, const ProofRange& range) const {
  return std::ranges::any_of(get_entries(block), &Entry::is_confirmed) ||
         is_covered(range, select_pieces(block, range));
}

bool ProofPool::has_proof_from(uint32_t source_index, const Block& block, const ProofRange& range) const {
  return is_covered(range, select_pieces(block, range, {source_index}));
}

void ProofPool::remove_contradicting_proofs(const BlockKey& block, const Checkpoint& checkpoint) {
  const auto found = entries_.find(block);
  if (found == entries_.end()) return;
  remove_entries(found->second, [&](const Entry& entry) {
    const Statement& statement = entry.proof.statement;
    if (!contradicts(statement.begin, checkpoint) && !contradicts(statement.end, checkpoint)) return false;
    // This producer's own merges can inherit a wrong checkpoint from a child.
    if (entry.source_index != context_.self_index) ban_source(entry.source_index, "its proof does not fit the chain");
    return true;
  });
}

const Proof* ProofPool::confirm_block_proof(const Block& block, const BlockHeader& parent) {
  if (get_entries(block).empty()) return nullptr;
  auto& entries = entries_.at(block.get_key());
  if (entries.front().is_confirmed) return &entries.front().proof;

  remove_contradicting_proofs(block.get_key(), make_boundary_checkpoint(parent));
  const auto is_partial = [&](const Entry& entry) {
    return get_range(entry.proof.statement, block) != get_full_range(block);
  };
  if (std::ranges::all_of(entries, is_partial)) return nullptr;
  remove_entries(entries, is_partial);
  entries.front().is_confirmed = true;
  --sources_[entries.front().source_index].proof_count;
  return &entries.front().proof;
}

void ProofPool::ban_source(uint32_t producer_index, std::string_view reason) {
  if (std::exchange(sources_[producer_index].is_banned, true)) return;
  context_.runtime.logger.warn("ignoring proofs from {}: {}", format_node_id(make_producer_id(producer_index)), reason);
}

void ProofPool::remove_entries(std::vector<Entry>& entries, const std::function<bool(const Entry&)>& is_removed) {
  std::erase_if(entries, [&](const Entry& entry) {
    if (!is_removed(entry)) return false;
    if (!entry.is_confirmed) --sources_[entry.source_index].proof_count;
    return true;
  });
}

}  // namespace proofledger
