#include "queries/account_reader.hpp"

#include "ledger/executor.hpp"
#include "queries/receipt_lookup.hpp"
#include "queries/state_checks.hpp"
#include "sessions/responses.hpp"

namespace proofledger {
namespace {

/// Above the number of HTTP connections, so only the reads of closed ones reach it.
constexpr size_t open_count_max = 131'072;
constexpr Duration batch_duration_max = 1ms;
constexpr size_t job_read_count_max = 64;

void set_proof(AccountReport& report, FinalAccountProof proof) {
  report.finalized = std::move(proof);
  if (report.finalized.height > report.executed_height) {
    report.executed_height = report.finalized.height;
    report.executed = report.finalized.proof.account;
    report.executed.nonce_tree.clear();
    report.executed.sections.clear();
  }
  report.executed.salt = 0;
}

}  // namespace

AccountReader::AccountReader(const ClientService::Dependencies& dependencies, TimeBudget& budget)
    : scheduler_(dependencies.runtime.scheduler),
      host_(dependencies.host),
      budget_(budget),
      job_queue_(scheduler_.create_job_queue("account-read", dependencies.settings.reader_thread_count)) {}

void AccountReader::add_read(AccountRead read) {
  ++read_count_;
  if (auto error = check_caught_up(host_, read.allows_stale_state))
    return refuse_read(std::move(read), std::move(*error));
  if (!read.allows_stale_state && !host_.is_ready())
    return refuse_read(std::move(read), make_unconfirmed_error(host_.get_executor()));
  if (open_count_ >= open_count_max) {
    return refuse_read(std::move(read),
                       make_retryable_error("overloaded", "{} reads of accounts are open", open_count_));
  }
  ++open_count_;
  if (read.allows_stale_state) {
    confirmed_reads_.push_back(std::move(read));
    return schedule_batch();
  }
  host_.confirm_state([this, read = std::move(read)](bool is_confirmed) mutable {
    if (!is_confirmed) {
      --open_count_;
      return refuse_read(std::move(read), make_unconfirmed_error(host_.get_executor()));
    }
    confirmed_reads_.push_back(std::move(read));
    schedule_batch();
  });
}

void AccountReader::refuse_read(AccountRead read, QueryError error) {
  ++open_count_;
  submit_jobs({{std::move(read), tl::unexpected(std::move(error))}}, nullptr);
}

void AccountReader::add_status(NodeStatus& status) const {
  status.numbers["ingress_queued_queries"] += open_count_;
  status.numbers["ingress_queries_total"] += read_count_;
}

void AccountReader::schedule_batch() {
  if (confirmed_reads_.empty() || std::exchange(is_batch_scheduled_, true)) return;
  scheduler_.schedule(budget_.get_delay(scheduler_.get_time()), [this] { start_batch(); });
}

void AccountReader::start_batch() {
  const TimePoint start_time = scheduler_.get_time();
  host_.finish_running_block();
  const Executor& executor = host_.get_executor();
  const auto batch = std::make_shared<std::vector<Jobs>>();
  do {
    if (batch->empty() || batch->back().size() == job_read_count_max) batch->emplace_back();
    Job& job = batch->back().emplace_back(Job{std::move(confirmed_reads_.front())});
    confirmed_reads_.pop_front();
    const AccountId account_id = job.read.query.account_id;
    const std::optional<QueryError> obstacle = check_caught_up(host_, job.read.allows_stale_state);
    if (auto error = obstacle ? obstacle : check_account_proof(executor, *job.read.grant, account_id)) {
      job.result = tl::unexpected(std::move(*error));
    } else {
      job.result->executed_height = executor.get_executed_height();
      job.result->executed = executor.find_executed_account(account_id).value();
    }
  } while (!confirmed_reads_.empty() && scheduler_.get_time() < start_time + batch_duration_max);
  host_.share_prover([this, batch](const AccountProverPtr& prover) {
    for (Jobs& jobs : *batch) {
      for (Job& job : jobs) {
        if (!prover && job.result) job.result = tl::unexpected(make_unreadable_ids_error());
      }
      submit_jobs(std::move(jobs), prover);
    }
  });
  budget_.charge_interval(start_time, scheduler_.get_time());
  is_batch_scheduled_ = false;
  schedule_batch();
}

void AccountReader::submit_jobs(Jobs jobs, const AccountProverPtr& prover) {
  const size_t count = jobs.size();
  auto finish_jobs = [jobs = std::move(jobs), prover]() mutable {
    Jobs unproven_jobs;
    for (Job& job : jobs) {
      if (prover && job.result) {
        auto proof = prover->try_prove_account(job.read.query.account_id, job.read.query.first_nonce);
        if (!proof) {
          unproven_jobs.push_back(std::move(job));
          continue;
        }
        set_proof(*job.result, std::move(*proof));
      }
      job.read.on_done(job.result);
    }
    // Otherwise the protocol thread would free them.
    jobs = Jobs();
    return unproven_jobs;
  };
  run_job(job_queue_, std::move(finish_jobs), [this, count](Jobs unproven_jobs) {
    open_count_ -= count - unproven_jobs.size();
    std::ranges::move(unproven_jobs, std::back_inserter(unproven_jobs_));
    prove_on_commit_thread();
  });
}

// One at a time, so that a block waits for at most one of these proofs.
void AccountReader::prove_on_commit_thread() {
  if (is_proof_running_ || unproven_jobs_.empty()) return;
  const auto finish_job = [this](const std::optional<QueryError>& error) {
    Job job = std::move(unproven_jobs_.front());
    unproven_jobs_.pop_front();
    if (error) job.result = tl::unexpected(*error);
    submit_jobs({std::move(job)}, nullptr);
  };
  while (const auto error = check_caught_up(host_, unproven_jobs_.front().read.allows_stale_state)) {
    finish_job(error);
    if (unproven_jobs_.empty()) return;
  }
  is_proof_running_ = true;
  const AccountProofQuery& query = unproven_jobs_.front().read.query;
  host_.prove_account(
      query.account_id, query.first_nonce,
      [this, finish_job, height = host_.get_executor().get_finalized_height()](std::optional<AccountProof> proof) {
        if (proof) set_proof(*unproven_jobs_.front().result, {height, std::move(*proof)});
        finish_job(proof ? std::nullopt : std::optional(make_unreadable_ids_error()));
        is_proof_running_ = false;
        prove_on_commit_thread();
      });
}

}  // namespace proofledger
