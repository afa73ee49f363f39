#include "governance/member_overview.hpp"

#include <boost/json/value_to.hpp>

#include "base/parallel.hpp"
#include "chain/json_codec.hpp"
#include "net/http_json.hpp"
#include "net/printable.hpp"

namespace proofledger {
namespace {

constexpr Duration request_timeout = 5s;

/// A MemberStatus, and the time since its last vote on the clock of the holder that saw it.
struct Observation {
  MemberStatus status;
  uint64_t vote_age_ms = UINT64_MAX;
};

std::vector<Observation> read_members(const boost::json::object& answer, std::string_view list_name) {
  const uint64_t time_ms = find_number_member(answer, "time_ms").value_or(0);
  std::vector<Observation> observations;
  for (const boost::json::value& element : answer.at(list_name).as_array()) {
    const boost::json::object& member = element.as_object();
    auto& [status, vote_age_ms] = observations.emplace_back();
    status.name = make_printable(get_string_member(member, "name"));
    if (member.at("version").is_string()) status.version = make_printable(get_string_member(member, "version"));
    for (const boost::json::value& release : member.at("ready_releases").as_array()) {
      status.ready_releases.push_back(make_printable(release.as_string()));
    }
    status.stake = parse_decimal(get_string_member(member, "stake")).value_or(0);
    if (const auto* value = member.if_contains("is_online"); value != nullptr && value->is_bool()) {
      status.is_online = value->get_bool();
    }
    status.last_vote_time_ms = find_number_member(member, "last_vote_time_ms");
    if (status.last_vote_time_ms) vote_age_ms = time_ms - std::min(time_ms, *status.last_vote_time_ms);
    status.absent_ms = find_number_member(member, "absent_ms").value_or(0);
    if (const auto* value = member.if_contains("participation"); value != nullptr && value->is_number()) {
      status.participation = value->to_number<double>();
    }
  }
  return observations;
}

void merge_observation(Observation& merged, const Observation& other) {
  MemberStatus& status = merged.status;
  if (!status.version) {
    status.version = other.status.version;
    status.ready_releases = other.status.ready_releases;
  } else if (other.status.version) {
    std::erase_if(status.ready_releases, [&](const std::string& release) {
      return std::ranges::count(other.status.ready_releases, release) == 0;
    });
  }
  status.is_online = std::max(status.is_online, other.status.is_online);
  status.last_vote_time_ms = std::max(status.last_vote_time_ms, other.status.last_vote_time_ms);
  status.absent_ms = std::max(status.absent_ms, other.status.absent_ms);
  status.participation = std::max(status.participation, other.status.participation);
  merged.vote_age_ms = std::min(merged.vote_age_ms, other.vote_age_ms);
}

Result<std::vector<MemberStatus>> merge_members(std::span<const boost::json::object> answers,
                                                std::string_view list_name) try {
  std::vector<Observation> merged = read_members(answers.front(), list_name);
  const auto get_name = [](const Observation& observation) { return observation.status.name; };
  for (const boost::json::object& answer : answers.subspan(1)) {
    const std::vector<Observation> observations = read_members(answer, list_name);
    if (!std::ranges::equal(merged, observations, {}, get_name, get_name)) {
      return make_error("chain_mismatch", "the holders list different {} for one epoch", list_name);
    }
    for (size_t index = 0; index < merged.size(); ++index) merge_observation(merged[index], observations[index]);
  }
  std::vector<MemberStatus> statuses;
  for (auto& [status, vote_age_ms] : merged) {
    status.absent_ms = std::min(status.absent_ms, vote_age_ms);
    statuses.push_back(std::move(status));
  }
  return statuses;
} catch (const std::exception& error) {
  return make_error("json_invalid", "a holder's /v1/members has invalid {}: {}", list_name, error.what());
}

}  // namespace

Result<MemberOverview> fetch_member_overview(const std::vector<std::string>& urls, const std::string& chain_id) {
  std::vector<boost::json::object> answers(urls.size());
  run_in_parallel(urls.size(), static_cast<unsigned>(urls.size()), [&](size_t index) {
    answers[index] = fetch_json_object(urls[index] + "/v1/members", request_timeout);
  });
  const auto get_chain_id = [](const boost::json::object& answer) { return get_string_member(answer, "chain_id"); };
  const auto get_epoch = [](const boost::json::object& answer) { return find_number_member(answer, "epoch"); };
  std::erase_if(answers, [&](const auto& answer) {
    return !get_epoch(answer) || (!chain_id.empty() && get_chain_id(answer) != chain_id);
  });
  if (answers.empty()) {
    return make_error("cluster_unreachable", "none of {} is a running holder of this chain", fmt::join(urls, ", "));
  }
  if (std::ranges::count(answers, get_chain_id(answers.front()), get_chain_id) != std::ssize(answers)) {
    return make_error("chain_mismatch", "the URLs name holders of several chains");
  }
  const Epoch epoch = *get_epoch(*std::ranges::max_element(answers, {}, get_epoch));
  std::erase_if(answers, [&](const auto& answer) { return get_epoch(answer) != epoch; });
  auto validators = merge_members(answers, "validators");
  PROOFLEDGER_RETURN_IF_ERROR(validators);
  return merge_members(answers, "servers").map([&](std::vector<MemberStatus> servers) {
    return MemberOverview{make_printable(get_chain_id(answers.front())), epoch,
                          make_printable(get_string_member(answers.front(), "release")), std::move(*validators),
                          std::move(servers)};
  });
}

Result<MemberOverview> fetch_member_overview(const std::vector<std::string>& urls, const ChainContext& chain) {
  auto overview = fetch_member_overview(urls, format_hex(chain.chain_id));
  if (!overview || overview->epoch == chain.membership.epoch) return overview;
  return make_error("epoch_mismatch", "the holders at {} are in epoch {}, expected {}", fmt::join(urls, ", "),
                    overview->epoch, chain.membership.epoch);
}

std::vector<std::string> list_absent_validators(const MemberOverview& overview, Duration duration) {
  std::vector<std::string> names;
  for (const MemberStatus& validator : overview.validators) {
    if (std::cmp_greater_equal(validator.absent_ms, duration / 1ms)) names.push_back(validator.name);
  }
  return names;
}

std::vector<std::string> list_unready_members(const MemberOverview& overview, ReleaseNumber release) {
  std::vector<std::string> names;
  for (const auto* members : {&overview.servers, &overview.validators}) {
    for (const MemberStatus& member : *members) {
      if (std::ranges::count(member.ready_releases, format_release(release)) == 0) names.push_back(member.name);
    }
  }
  return names;
}

}  // namespace proofledger
