#pragma once

#include "client/epoch_follower.hpp"
#include "governance/recovery_review.hpp"
#include "membership/messages.hpp"

namespace proofledger {

struct DraftRequest {
  /// Of a governance key or a holder's identity key, which signs the surveys.
  KeySeed key_seed;
  /// Verified finality certificates, such as those of receipts.
  std::vector<QuorumCertificate> certificates;
  /// The surveys continue while the draft has any other warning, until `timeout`. A new epoch restarts it, and so
  /// does the start of the import from a replica.
  std::vector<std::string> accepted_warnings;
  Duration timeout = 20s;
  /// By default, derive_view_floor() of the wall clock.
  std::optional<View> view_floor;
  /// The reports of these validators are left out, as if they were offline.
  std::vector<uint32_t> excluded_validator_indexes;
  /// Of nodes that need not answer the survey. The draft must cover each.
  std::vector<StoredTip> stored_tips;
  GenerationChoices generation_choices;
};

/// Drafts and applies recoveries through all holders, none of which need be ready. One operation at a time.
class RecoveryClient final : public TransportHandler {
 public:
  /// `epochs` must outlive the client, which adds the holders' hand-overs to it.
  RecoveryClient(const Runtime& runtime, EpochHistory& epochs);

  /// Runs at least two surveys. Each names the processes that abstained in the previous one.
  void start_draft(DraftRequest request, std::function<void(Result<RecoveryDraft>)> on_done);
  /// Succeeds once a holder has confirmed the recovery, and the others have answered or had time to. It withholds the
  /// recovery until a release quorum has synced the draft's generation, because validators then vote for any leader.
  /// No holder gets the signed start before a release quorum has compared it with its chain. Fails with
  /// "recovery_outdated" if none has adopted it, and one refuses it or at most f of the named processes run.
  void start_application(const RecoveryDraft& draft, Duration timeout, std::function<void(Status)> on_done);

  void on_connected(NodeId peer) override;
  void on_disconnected(NodeId peer) override;
  Status on_message(NodeId peer, Channel channel, ByteSpan message) override;

 private:
  struct Drafting {
    DraftRequest request;
    std::function<void(Result<RecoveryDraft>)> on_done;
    SurveySubject subject;
    Survey survey;
    /// The previous survey, of the same epoch, had reports.
    bool has_subject = false;
    /// A survey has named a replica's chain.
    bool has_started_import = false;
    std::map<NodeId, SignedReport> reports;
  };

  struct Application {
    SignedRecovery signed_recovery;
    std::function<void(Status)> on_done;
    /// Set while the holders get the generation: the highest number that each has announced, and since when.
    std::optional<std::map<NodeId, uint64_t>> generation_numbers;
    TimePoint start_time;
    /// The view floor that each holder has announced.
    std::map<NodeId, View> answers;
    /// Set while the holders get only the start without its signatures.
    std::optional<GenerationRequest> withheld_request;
    std::set<NodeId> refusing_holders;
    std::set<NodeId> unnamed_holders;
  };

  void connect_holders(const ChainContext& chain) const;
  void broadcast_request(HaltMessage message);
  void start_survey();
  /// Returns nothing while the surveys go on.
  std::optional<Result<RecoveryDraft>> advance_draft();
  /// Returns those of the latest survey, without the excluded validators.
  std::vector<SignedReport> list_reports() const;
  Result<RecoveryDraft> build_draft() const;
  /// Sends the withheld request once the holders have answered without a refusal, or if one has the start already.
  void release_withheld_request(bool is_start_adopted);
  Status make_refusal_error() const;
  /// Returns true if that many holders, which the start names, are the f + 1 from whom the others take it.
  bool can_spread_start(size_t named_count) const;
  /// Sends the recovery once enough holders have synced its generation. Returns nothing, or an error.
  std::optional<Status> advance_declaration();
  std::optional<Status> find_application_result() const;
  void run_tick();

  Runtime runtime_;
  EpochHistory& epochs_;
  EpochFollower follower_;
  std::set<NodeId> holders_;
  /// The latest survey, generation or recovery; null between operations.
  SharedBytes request_;
  TimePoint request_time_;
  TimePoint deadline_;
  /// The highest sequence that the survey key is known to have signed.
  uint64_t survey_sequence_ = 0;
  std::optional<Drafting> drafting_;
  std::optional<Application> application_;
};

}  // namespace proofledger
