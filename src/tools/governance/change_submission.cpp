#include "governance/change_submission.hpp"

#include <fmt/format.h>

#include <boost/json/parse.hpp>
#include <sstream>
#include <thread>

#include "audit/block_source.hpp"
#include "base/hex.hpp"
#include "base/parallel.hpp"
#include "governance/change_review.hpp"
#include "governance/member_overview.hpp"
#include "net/http_json.hpp"

namespace proofledger {
namespace {

constexpr Duration handover_timeout = 30s;
constexpr Duration poll_interval = 10ms;
constexpr Duration status_timeout = 2s;
constexpr Duration absence_confirmation_duration = 5s;
constexpr Duration absence_poll_interval = 250ms;

/// Producers push a hand-over as soon as they have stored it.
Status wait_for_epoch(const EpochSource& epochs, Epoch epoch) {
  const auto deadline = std::chrono::steady_clock::now() + handover_timeout;
  while (epochs.get_chain()->membership.epoch < epoch) {
    if (std::chrono::steady_clock::now() >= deadline) {
      return make_error("timeout", "epoch {} has ended, but no producer sent its hand-over within {} s", epoch - 1,
                        handover_timeout / 1s);
    }
    std::this_thread::sleep_for(poll_interval);
  }
  return {};
}

struct AbsenceReport {
  boost::json::object members;
  bool is_from_archive = false;
  /// Those of `members` that are connected, but lack history.
  std::set<std::string> unready_holders;
};

std::optional<AbsenceReport> fetch_absent_members(const ChainContext& chain, const std::string& url) {
  const boost::json::object status = fetch_json_object(url + "/v1/status", status_timeout);
  const boost::json::value* is_serving = status.if_contains("serving");
  if (is_serving == nullptr || *is_serving != true || get_string_member(status, "role") != "producer" ||
      get_string_member(status, "chain_id") != format_hex(chain.chain_id) ||
      find_number_member(status, "epoch") != chain.membership.epoch) {
    return std::nullopt;
  }
  // A failed request must not count as an empty list.
  const auto response = fetch_url(url + "/v1/absent-members", status_timeout);
  if (!response || response->status != 200) return std::nullopt;
  std::error_code error;
  boost::json::value body = boost::json::parse(response->body, error);
  if (!body.is_object()) return std::nullopt;
  boost::json::object& members = body.get_object();
  std::set<std::string> unready_holders;
  // A change must not rely on a holder that lacks history.
  for (const char* field_name : {"lagging_holders", "restoring_holders", "stalled_holders"}) {
    std::istringstream names(get_string_member(status, field_name));
    for (std::string name; std::getline(names, name, ',');) {
      if (members.emplace(name, 0).second) unready_holders.insert(name);
    }
  }
  // An archive has no link to any prover, and so cannot vouch for one.
  const bool is_archive = std::ranges::none_of(chain.leader_candidates, [&](uint32_t index) {
    return format_node_id(make_producer_id(index)) == get_string_member(status, "node");
  });
  for (uint32_t index = 0; is_archive && index < chain.membership.provers.size(); ++index) {
    members[format_node_id(make_prover_id(index))] = 0;
  }
  return AbsenceReport{std::move(members), is_archive, std::move(unready_holders)};
}

struct OfflineMembers {
  std::vector<std::string> names;
  std::set<std::string> unready_holders;
};

Result<OfflineMembers> fetch_offline_members(const ChainContext& chain, const std::vector<std::string>& urls) {
  std::vector<std::optional<AbsenceReport>> answers(urls.size());
  run_in_parallel(urls.size(), static_cast<unsigned>(urls.size()),
                  [&](size_t index) { answers[index] = fetch_absent_members(chain, urls[index]); });
  std::erase_if(answers, [](const auto& answer) { return !answer; });
  if (std::ranges::all_of(answers, [](const auto& answer) { return answer->is_from_archive; })) {
    return make_error("cluster_unreachable",
                      "none of {} is a ready producer of this chain in epoch {}; archives do not count",
                      fmt::join(urls, ", "), chain.membership.epoch);
  }
  // A member needs to reach only one producer.
  OfflineMembers offline;
  for (const auto& member : answers.front()->members) {
    if (std::ranges::all_of(answers, [&](const auto& answer) { return answer->members.contains(member.key()); })) {
      const std::string& name = offline.names.emplace_back(member.key());
      if (std::ranges::any_of(answers, [&](const auto& answer) { return answer->unready_holders.contains(name); })) {
        offline.unready_holders.insert(name);
      }
    }
  }
  return offline;
}

}  // namespace

Status synchronize_epochs(Client& client, const ClientOptions& endpoints) {
  const EpochSource& epochs = client.get_epochs();
  const auto height = fetch_finalized_height(epochs.find_chain(0), endpoints);
  PROOFLEDGER_RETURN_IF_ERROR(height);
  if (*height == 0) return {};
  const auto finality = client.fetch_headers(*height);
  PROOFLEDGER_RETURN_IF_ERROR(finality);
  const BlockHeader& header = finality->headers.back();
  return wait_for_epoch(epochs, header.epoch + (is_last_of_epoch(*epochs.find_chain(header.epoch), header) ? 1 : 0));
}

Result<ChangeDraft> draft_current_change(Client& client, const MembershipEdit& edit) {
  return client.prove_registry().and_then([&](const RegistryAnswer& answer) {
    const EpochSource& epochs = client.get_epochs();
    return draft_change(epochs, edit, get_governance_generation(epochs.get_chain()->membership, answer.proof.registry));
  });
}

Status check_epoch_open(const EpochSource& epochs, const MembershipDelta& delta) {
  const std::vector<Handover> handovers = epochs.read_handovers(delta.epoch, 0);
  if (handovers.empty()) return {};
  const Height height = handovers.front().finality.headers.front().height;
  if (handovers.front().delta == delta) {
    return make_error("change_already_applied", "this change already ended epoch {}, at height {}", delta.epoch,
                      height);
  }
  return make_error("change_outdated", "another change ended epoch {} at height {}; draft this one again", delta.epoch,
                    height);
}

Result<Receipt> submit_change(Wallet& wallet, const ChangeDraft& draft) {
  const EpochSource& epochs = wallet.get_client().get_epochs();
  const MembershipChange& change = draft.file.change;
  PROOFLEDGER_RETURN_IF_ERROR(check_epoch_open(epochs, change.delta));
  PROOFLEDGER_RETURN_IF_ERROR(draft.verify_signatures());
  const auto result = wallet.send_new_operation(ChangeMembership{std::make_shared<const MembershipChange>(change)});
  if (!result) {
    PROOFLEDGER_RETURN_IF_ERROR(check_epoch_open(epochs, change.delta));
    Error error = result.error();
    if (error.code == "not_authorized") {
      return make_error("change_outdated", "the change is signed for generation {}, which has ended; draft it again",
                        draft.file.generation);
    }
    if (!change.delta.producers.empty() && error.message.find("not_ready") != std::string::npos) {
      error.message += "; producers defer the removal of a holder until the holders that stay have its blocks";
    }
    return tl::unexpected(std::move(error));
  }
  if (const Outcome outcome = result->get_record().outcome; outcome != Outcome::applied) {
    return make_error(ErrorCode::from_name(get_outcome_name(outcome)), "the change was not applied at height {}",
                      result->get_height());
  }
  return wait_for_epoch(epochs, change.delta.epoch + 1).map([&] { return result->extract_receipt(); });
}

Result<std::set<std::string>> record_offline_members(ChangeDraft& draft, const std::vector<std::string>& urls) {
  const auto deadline = std::chrono::steady_clock::now() + absence_confirmation_duration;
  while (true) {
    auto unready_holders = fetch_offline_members(*draft.chain, urls).map([&](OfflineMembers offline) {
      draft.file.offline_members = std::move(offline.names);
      return std::move(offline.unready_holders);
    });
    if (const std::optional<ReleaseNumber>& release = draft.file.change.delta.release) {
      const auto overview = fetch_member_overview(urls, *draft.chain);
      draft.file.unready_members = overview ? std::optional(list_unready_members(*overview, *release)) : std::nullopt;
    }
    if (check_halt_warnings_accepted(draft, {}) || std::chrono::steady_clock::now() >= deadline) return unready_holders;
    std::this_thread::sleep_for(absence_poll_interval);
  }
}

}  // namespace proofledger
