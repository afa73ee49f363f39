#include "client/support/fake_producer.hpp"

#include "base/overloaded.hpp"

namespace proofledger {

FakeProducer::FakeProducer(Runtime runtime, FakeLedger& ledger, ProducerBehavior& behavior)
    : runtime_(runtime), ledger_(ledger), behavior_(behavior) {
  runtime.scheduler.schedule_periodic(FakeLedger::block_interval, [this] {
    for (auto& [client, subscribed] : subscriptions_) send_receipts(client, subscribed);
  });
}

Status FakeProducer::on_message(NodeId peer, Channel channel, ByteSpan message) {
  if (channel == Channel::membership) return {};
  if (message.size() > size_t{1} << 20) return make_error("request_too_large", "the request exceeds 1 MiB");
  return decode<ClientRequest>(message).map([&](const ClientRequest& request) {
    if (const auto* query = std::get_if<QueryRequest>(&request)) {
      const auto answer = behavior_.find_answer ? behavior_.find_answer(query->query) : std::nullopt;
      send_response(peer, QueryResponse{query->request_id, answer ? *answer : answer_query(query->query)});
    } else if (const auto* submission = std::get_if<SubmitRequest>(&request)) {
      handle_submission(peer, *submission);
    }
  });
}

void FakeProducer::disconnect_clients() {
  for (const auto& [client, subscribed] : subscriptions_) runtime_.transport.disconnect(client);
}

void FakeProducer::handle_submission(NodeId client, const SubmitRequest& request) {
  RefusalNotice notice;
  for (const Transaction& transaction : request.transactions) {
    behavior_.received.push_back(transaction);
    const auto reason = behavior_.find_refusal ? behavior_.find_refusal(transaction) : std::nullopt;
    if (reason) {
      notice.refusals.push_back(
          {get_transaction_key(transaction), hash_transaction(transaction), *reason, behavior_.retry_after_ms});
    } else if (!behavior_.drops_transactions) {
      if (!behavior_.withholds_transactions) ledger_.append_transaction(transaction);
      subscriptions_[client].push_back(transaction);
    }
  }
  if (!notice.refusals.empty()) send_response(client, notice);
}

Answer FakeProducer::answer_query(const Query& query) {
  return std::visit(
      Overloaded{
          [&](const StatusQuery&) -> Answer {
            return StatusAnswer{true, ledger_.get_executed_height(), ledger_.get_finalized_height()};
          },
          [&](const LookupQuery& lookup) -> Answer {
            LookupAnswer answer{.finalized_height = ledger_.get_finalized_height()};
            if (const auto location = ledger_.find_final_location(lookup.key))
              answer.receipt = ledger_.make_receipt(*location);
            return answer;
          },
          [&](const AccountsQuery& accounts) -> Answer {
            AccountsAnswer answer{.executed_height = ledger_.get_executed_height()};
            for (const AccountId id : accounts.account_ids) answer.accounts.push_back(ledger_.find_account(id));
            return answer;
          },
          [&](const AccountProofQuery& account) -> Answer {
            if (!ledger_.find_account(account.account_id)) return QueryError{"unknown_account", "no such account"};
            return ledger_.prove_account(account.account_id);
          },
          [&](const HeadersQuery& headers) -> Answer {
            if (headers.first_height > ledger_.get_executed_height())
              return QueryError{"not_found", "first_height is above the executed height", true};
            return ledger_.prove_finality(headers.first_height);
          },
          [&](const HeaderRangeQuery& range) -> Answer {
            if (range.last_height > ledger_.get_finalized_height())
              return QueryError{"not_found", "last_height is not final", true};
            return ledger_.prove_finality(range.first_height);
          },
          [](const ConflictReport&) -> Answer { return StatusAnswer(); },
          [&](const RegistryQuery&) -> Answer { return ledger_.prove_registry(); },
          [&](const HeadQuery& head) -> Answer { return ledger_.certify_head(head.challenge); },
          [&](const PaymentsQuery& payments) -> Answer { return ledger_.prove_payments(payments); },
          [](const auto&) -> Answer { return QueryError{"invalid_query", "the fake producer has no history"}; },
          [](const BlockQuery&) -> Answer { return QueryError{"not_found", "the fake ledger has no block data"}; },
      },
      query);
}

void FakeProducer::send_receipts(NodeId client, std::vector<Transaction>& subscribed) {
  std::map<Height, std::set<uint32_t>> indexes;
  std::map<Height, std::vector<Transaction>> other_transactions;
  std::erase_if(subscribed, [&](const Transaction& transaction) {
    const auto location = ledger_.find_final_location(get_transaction_key(transaction));
    if (!location) return false;
    indexes[location->height].insert(location->index);
    const Transaction& consumer = ledger_.get_transaction(*location);
    if (consumer != transaction) other_transactions[location->height].push_back(consumer);
    return true;
  });
  for (const auto& [height, block_indexes] : indexes) {
    send_response(client, ReceiptNotice{ledger_.prove_outcomes(height, {block_indexes.begin(), block_indexes.end()}),
                                        other_transactions[height]});
  }
}

void FakeProducer::send_response(NodeId client, ClientResponse response) {
  if (behavior_.modify_response) behavior_.modify_response(response);
  Bytes bytes = encode(response);
  if (behavior_.truncates_receipts && std::holds_alternative<ReceiptNotice>(response)) bytes.resize(bytes.size() / 2);
  runtime_.transport.send(client, Channel::client, std::make_shared<const Bytes>(std::move(bytes)));
}

}  // namespace proofledger
