#include "queries/account_reader.hpp"

#include "ledger/executor.hpp"
#include "queries/receipt_lookup.hpp"

namespace proofledger {
namespace {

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
    : BatchingReader(dependencies, budget),
      job_queue_(
          dependencies.runtime.scheduler.create_job_queue("account-read", dependencies.settings.reader_thread_count)) {}

void AccountReader::submit_error(AccountRead read, QueryError error) {
  submit_jobs({{std::move(read), tl::unexpected(std::move(error))}}, nullptr);
}

void AccountReader::start_batch() {
  get_host().finish_running_block();
  const Executor& executor = get_host().get_executor();
  const auto batch = std::make_shared<std::vector<Jobs>>();
  while (std::optional<AccountRead> read = take_read()) {
    if (batch->empty() || batch->back().size() == job_read_count_max) batch->emplace_back();
    Job& job = batch->back().emplace_back(Job{std::move(*read)});
    const AccountId account_id = job.read.query.account_id;
    const std::optional<QueryError> obstacle = check_caught_up(get_host(), job.read.allows_stale_state);
    if (auto error = obstacle ? obstacle : check_account_proof(executor, *job.read.grant, account_id)) {
      job.result = tl::unexpected(std::move(*error));
    } else {
      job.result->executed_height = executor.get_executed_height();
      job.result->executed = executor.find_executed_account(account_id).value();
    }
  }
  get_host().share_prover([this, batch](const AccountProverPtr& prover) {
    for (Jobs& jobs : *batch) {
      for (Job& job : jobs) {
        if (!prover && job.result) job.result = tl::unexpected(make_unreadable_ids_error());
      }
      submit_jobs(std::move(jobs), prover);
    }
  });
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
    close_reads(count - unproven_jobs.size());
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
  while (const auto error = check_caught_up(get_host(), unproven_jobs_.front().read.allows_stale_state)) {
    finish_job(error);
    if (unproven_jobs_.empty()) return;
  }
  is_proof_running_ = true;
  const AccountProofQuery& query = unproven_jobs_.front().read.query;
  get_host().prove_account(
      query.account_id, query.first_nonce,
      [this, finish_job, height = get_host().get_executor().get_finalized_height()](std::optional<AccountProof> proof) {
        if (proof) set_proof(*unproven_jobs_.front().result, {height, std::move(*proof)});
        finish_job(proof ? std::nullopt : std::optional(make_unreadable_ids_error()));
        is_proof_running_ = false;
        prove_on_commit_thread();
      });
}

}  // namespace proofledger
