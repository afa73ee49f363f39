#include "consensus/certificate_linker.hpp"

#include <algorithm>

namespace proofledger {
namespace {

constexpr Duration request_timeout = 500ms;
constexpr Duration empty_response_delay = 50ms;
/// Several empty blocks of an idle ledger.
constexpr Duration stall_timeout = 15s;
constexpr Duration retention_duration = 2 * stall_timeout;
/// For each sender: the certificate and the justify of each open round.
constexpr size_t pending_count_max = 4 * pipeline_depth;

}  // namespace

void CertificateLinker::add_certificate(NodeId sender, const QuorumCertificate& certificate, OnDecided on_decided) {
  Sender& state = senders_[sender];
  if (const Verdict verdict = decide_certificate(state, certificate); verdict != Verdict::unknown) {
    return on_decided(verdict == Verdict::accepted ? &certificate : nullptr);
  }
  if (state.certificates.size() == pending_count_max) state.certificates.pop_front();
  state.certificates.push_back(
      {certificate, std::move(on_decided), dependencies_.context.get_time() + retention_duration});
  pending_senders_.insert(sender);
}

CertificateLinker::Verdict CertificateLinker::decide_certificate(Sender& sender, const QuorumCertificate& certificate) {
  const auto& [context, headers, finality, certificates, restart] = dependencies_;
  const Vote& vote = certificate.vote;
  // A lower certificate may commit a block that a later view has replaced, unless it finalizes it.
  if (!certificate.is_finalizing() && !certificates.is_new(vote)) return Verdict::accepted;
  const HeaderTree::Key key = HeaderTree::get_key(vote.justify_tip);
  const HeaderTree::Key target = finality.get_target_key();
  if (headers.find_oldest_link(key, target.height) == target) return Verdict::accepted;
  const Height final_height = headers.get_final_header().height;
  const HeaderTree::Key link = headers.find_oldest_link(key, final_height);
  const bool has_effect = certificates.is_new(vote) || key.height > target.height;
  if (link.height <= final_height || !has_effect) {
    if (finality.check_no_conflict(link)) return Verdict::accepted;
    sender.has_conflict = true;
    return Verdict::conflicting;
  }
  // The genesis header is on every chain.
  const bool shares_chain = target.height == 0 || (sender.is_checked && !sender.has_conflict);
  return shares_chain && !is_chain_running() ? Verdict::accepted : Verdict::unknown;
}

bool CertificateLinker::is_chain_running() const {
  return dependencies_.restart.get_recovery_height() &&
         dependencies_.context.get_time() < dependencies_.certificates.get_finality_time() + stall_timeout;
}

// A restored holder that stored the header of a lost block could give that block up only by another restore.
bool CertificateLinker::is_comparison_only(NodeId peer, const Sender& sender) const {
  return dependencies_.context.self.role == NodeRole::producer && peer.role != NodeRole::producer &&
         !sender.has_conflict && !is_chain_running();
}

void CertificateLinker::advance() {
  const TimePoint now = dependencies_.context.get_time();
  for (const NodeId peer : std::set(pending_senders_)) {
    Sender& sender = senders_[peer];
    if (now >= sender.retry_time) sender.request.reset();
    // Each callback can change the verdict of the next certificate.
    for (PendingCertificate& pending : std::exchange(sender.certificates, {})) {
      const Verdict verdict = decide_certificate(sender, pending.certificate);
      if (verdict != Verdict::unknown) {
        pending.on_decided(verdict == Verdict::accepted ? &pending.certificate : nullptr);
      } else if (now < pending.expiry_time) {
        sender.certificates.push_back(std::move(pending));
      }
    }
    if (sender.certificates.empty()) {
      sender.request.reset();
      pending_senders_.erase(peer);
    } else if (peer != dependencies_.context.self) {
      request_headers(peer, sender);
    }
  }
}

// Its certificates stay, since a ballot may wait for one, and another peer can send the headers.
void CertificateLinker::remove_peer(NodeId peer) {
  if (const auto entry = senders_.find(peer); entry != senders_.end()) {
    entry->second = {.certificates = std::move(entry->second.certificates)};
  }
}

CertificateLinker::Request CertificateLinker::select_request(const Sender& sender) const {
  const HeaderTree::Key key = HeaderTree::get_key(sender.certificates.back().certificate.vote.justify_tip);
  const Height final_height = dependencies_.headers.get_final_header().height;
  const Height target_height = dependencies_.finality.get_target_height();
  const HeaderTree::Key link = dependencies_.headers.find_oldest_link(key, final_height);
  const Height known_height = link.height > target_height ? target_height : final_height;
  if (sender.lacks_headers || key.height - known_height > header_response_count_max) return {final_height + 1};
  return {known_height + 1, link};
}

void CertificateLinker::request_headers(NodeId peer, Sender& sender) {
  const Request request = select_request(sender);
  if (sender.request && (!sender.is_answered || request == sender.request)) return;
  ConsensusContext& context = dependencies_.context;
  sender.request = request;
  sender.retry_time = context.get_time() + request_timeout;
  sender.is_answered = false;
  sender.lacks_headers = false;
  if (request.key) {
    context.send(peer, HeaderRequest{request.first_height, request.key->height, request.key->header_hash});
  } else {
    context.send(peer, FinalityRequest{request.first_height});
  }
}

Status CertificateLinker::handle_response(NodeId sender, const HeaderResponse& response) {
  const auto entry = senders_.find(sender);
  if (entry == senders_.end() || !entry->second.request) return {};
  Sender& state = entry->second;
  if (response.headers.empty()) {
    state.lacks_headers = state.request->key.has_value();
    state.is_checked |= !state.lacks_headers;
    state.retry_time = std::min(state.retry_time, dependencies_.context.get_time() + empty_response_delay);
    return {};
  }
  if (HeaderTree::get_key(make_reference(response.headers.back())) != state.request->key) return {};
  PROOFLEDGER_RETURN_IF_ERROR(verify_header_chain(response.headers));
  state.is_answered = true;
  const HeaderTree::Key final_key = HeaderTree::get_key(make_reference(dependencies_.headers.get_final_header()));
  if (HeaderTree::get_parent_key(response.headers.front()) == final_key && is_comparison_only(sender, state)) {
    state.is_checked = true;
    return {};
  }
  for (const BlockHeader& header : response.headers) dependencies_.headers.add_header(header);
  return {};
}

bool CertificateLinker::is_expected(NodeId sender, const FinalityProof& proof) const {
  const auto entry = senders_.find(sender);
  if (entry == senders_.end() || proof.headers.empty()) return false;
  const std::optional<Request>& request = entry->second.request;
  return request && !request->key && proof.headers.front().height >= request->first_height;
}

void CertificateLinker::add_proof(NodeId sender, const FinalityProof& proof) {
  Sender& state = senders_[sender];
  FinalityTracker& finality = dependencies_.finality;
  const HeaderTree::Key parent = HeaderTree::get_parent_key(proof.headers.front());
  state.is_answered = true;
  state.is_checked = true;
  if (!finality.check_no_conflict(parent)) {
    state.has_conflict = true;
  } else if (parent.height == dependencies_.headers.get_final_header().height && !is_comparison_only(sender, state)) {
    // A proof that skips pruned headers would show no link.
    finality.add_proof(proof);
  }
}

}  // namespace proofledger
