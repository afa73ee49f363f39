// The protocol thread must leave the reads of id pages to jobs. So none happens while their queue is paused.

#include "ids/id_flush.hpp"
#include "ingress/http_api_fixture.hpp"
#include "queries/status_pages.hpp"
#include "support/known_failure.hpp"

namespace proofledger {
namespace {

/// Wallet 0 has enough keys for several pages, none of which is cached. Two attempts of the key "failed" have failed.
class PageReadsTest : public HttpApiTest {
 protected:
  explicit PageReadsTest(uint64_t cache_size = uint64_t{16} << 20)
      : HttpApiTest(AccountMode::ids), directory(std::make_shared<IdPageDirectory>(file_system, "pages", cache_size)) {
    std::vector<Transaction> transactions = make_payments("paid", 600);
    transactions.push_back(make_payment("failed", 0, amount_max));
    transactions.push_back(make_payment("failed", 1, amount_max));
    commit_block(std::move(transactions));
    commit_block({});
    // The stores share their buckets, so the ledger reads these pages too.
    ledger.id_store = std::make_shared<IdStore>(ledger.id_store->pin_tries(), directory);
    IdFlush flush(ledger.id_store, ledger.id_store->pin_tries(), {}, 1);
    while (!flush.write_buckets(4096).empty()) continue;
    flush.adopt_pages();
  }

  std::vector<Transaction> make_payments(std::string_view suffix, size_t count) const {
    std::vector<Transaction> transactions;
    transactions.reserve(count);
    for (size_t index = 0; index < count; ++index) {
      transactions.push_back(make_payment(fmt::format("{}/{}", index, suffix)));
    }
    return transactions;
  }

  void cache_first_attempt() {
    const AccountSlot slot{0, derive_id_slot({failed_id})};
    ledger.id_store->prefetch_pages({&slot, 1});
  }

  void expect_reads_only_in_queue(const std::string& queue_name, const Callback& start_reads) {
    const uint64_t read_count = directory->get_read_count();
    scheduler->pause_queue(queue_name);
    start_reads();
    EXPECT_EQ(directory->get_read_count(), read_count);
    scheduler->resume_queue(queue_name);
    run_for(1s);
    EXPECT_GT(directory->get_read_count(), read_count);
  }

  const PaymentId failed_id = make_attempt("failed").id;
  const std::shared_ptr<IdPageDirectory> directory;
};

TEST_F(PageReadsTest, PrefetchCoversAllAttemptsOfAFailedId) {
  prefetch_status_pages(*ledger.id_store, 0, {&failed_id, 1});
  const uint64_t read_count = directory->get_read_count();
  EXPECT_GT(read_count, 1);
  EXPECT_EQ(ledger.executor->find_finalized_id_status(0, failed_id), IdStatus(failed_id, 1, AttemptState::failed));
  EXPECT_EQ(directory->get_read_count(), read_count);
}

TEST_F(PageReadsTest, StatusReadsLaterAttemptsInAJob) {
  cache_first_attempt();
  expect_reads_only_in_queue("status-read", [&] { send({"GET", "/v1/accounts/0/payment", {{"key", "failed"}}}); });
  EXPECT_EQ(take_body(200).at("attempt"), 1);
}

TEST_F(PageReadsTest, QueryReadsLaterAttemptsInAJob) {
  cache_first_attempt();
  expect_reads_only_in_queue("query", [&] {
    send_request(first_client, QueryRequest{1, PaymentsQuery{0, {failed_id}}});
    run_for();
  });
  EXPECT_TRUE(std::holds_alternative<PaymentsAnswer>(take_responses<QueryResponse>(first_client).at(0).answer));
}

TEST_F(PageReadsTest, BatchThatTimesOutReadsItsUnansweredRowsInAJob) {
  const std::vector<Transaction> rows = make_payments("new", 20);
  scheduler->pause_queue("verify");
  send({"POST", "/v1/transactions/batch", {{"timeout_ms", "500"}}, format_batch_json(rows)});
  expect_reads_only_in_queue("http-batch", [&] { run_for(1s); });
  const json::array results = take_body(200).at("results").as_array();
  EXPECT_EQ(results.size(), rows.size());
  for (const json::value& result : results) EXPECT_EQ(result.at("status"), "unknown");
}

class EvictedPageTest : public PageReadsTest {
 protected:
  EvictedPageTest() : PageReadsTest(/*cache_size=*/0) {}
};

TEST_F(EvictedPageTest, KeyThatWaitedForCreditsIsAdmittedWithoutAPageRead) {
  window_size = 0;
  send_request(first_client, SubmitRequest{{make_payment("new")}});
  run_for(20ms);
  ASSERT_EQ(get_status_number("ingress_waiting_transactions"), 1);
  const uint64_t read_count = directory->get_read_count();
  scheduler->pause_queue("verify");
  window_size = SIZE_MAX;
  run_for();
  const uint64_t blocking_read_count = directory->get_read_count() - read_count;
  scheduler->resume_queue("verify");
  run_for();
  ASSERT_EQ(lane.size(), 1);
  expect_known_failure("the protocol thread reads a page that has left the cache since the verification",
                       [&] { EXPECT_EQ(blocking_read_count, 0); });
}

}  // namespace
}  // namespace proofledger
