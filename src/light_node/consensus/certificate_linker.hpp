#pragma once

#include <deque>
#include <map>

#include "consensus/certificate_tracker.hpp"
#include "consensus/finality_tracker.hpp"
#include "consensus/restart_tracker.hpp"

namespace proofledger {

/// Withholds a peer's verified certificate until header hashes link the block that it commits to the node's final
/// chain, and requests those headers from the peer. A lost chain and a copy of the cluster have valid certificates too.
///
/// After a power cut, no node may have the headers, and holders compute them only once they have the certificate. So a
/// node whose chain is not running also accepts the certificates of a peer whose answer has shown no conflict.
class CertificateLinker {
 public:
  /// Gets null if the certificate conflicts with the final chain. It is never called for one that stays undecided.
  using OnDecided = std::function<void(const QuorumCertificate*)>;

  struct Dependencies {
    ConsensusContext& context;
    HeaderTree& headers;
    FinalityTracker& finality;
    const CertificateTracker& certificates;
    const RestartTracker& restart;
  };

  explicit CertificateLinker(Dependencies dependencies) : dependencies_(dependencies) {}

  /// Calls `on_decided` at once, or from advance().
  void add_certificate(NodeId sender, const QuorumCertificate& certificate, OnDecided on_decided);
  /// Decides and requests what it can. Call it periodically and when headers were added.
  void advance();
  void remove_peer(NodeId peer);

  Status handle_response(NodeId sender, const HeaderResponse& response);
  /// Returns true if `proof` answers the request to `sender`.
  bool is_expected(NodeId sender, const FinalityProof& proof) const;
  /// `proof` must be verified.
  void add_proof(NodeId sender, const FinalityProof& proof);

 private:
  enum class Verdict : uint8_t { accepted, conflicting, unknown };

  struct PendingCertificate {
    QuorumCertificate certificate;
    OnDecided on_decided;
    TimePoint expiry_time;
  };

  struct Request {
    Height first_height = 0;
    /// The last header of a HeaderRequest, and nothing for a FinalityRequest.
    std::optional<HeaderTree::Key> key;

    bool operator==(const Request&) const = default;
  };

  struct Sender {
    std::deque<PendingCertificate> certificates;
    /// The last one, until `retry_time`.
    std::optional<Request> request;
    TimePoint retry_time;
    bool is_answered = false;
    /// Its last answer to a HeaderRequest was empty.
    bool lacks_headers = false;
    /// It has answered a FinalityRequest on this link.
    bool is_checked = false;
    /// It has sent a certificate of another chain on this link.
    bool has_conflict = false;
  };

  Verdict decide_certificate(Sender& sender, const QuorumCertificate& certificate);
  bool is_chain_running() const;
  /// Returns true if the headers of `peer` that continue the final chain must only be compared, not stored.
  bool is_comparison_only(NodeId peer, const Sender& sender) const;
  Request select_request(const Sender& sender) const;
  void request_headers(NodeId peer, Sender& sender);

  Dependencies dependencies_;
  std::map<NodeId, Sender> senders_;
  /// The keys of `senders_` that have certificates.
  std::set<NodeId> pending_senders_;
};

}  // namespace proofledger
