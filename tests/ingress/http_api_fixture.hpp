#pragma once

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "api/batch_json.hpp"
#include "api/json.hpp"
#include "client/receipt_verification.hpp"
#include "http_api/http_api.hpp"
#include "ingress/ingress_fixture.hpp"

namespace proofledger {

namespace json = boost::json;
using QueryParameters = std::map<std::string, std::string>;

class HttpApiTest : public IngressTest {
 protected:
  explicit HttpApiTest(AccountMode mode = AccountMode::legacy) : IngressTest(1, mode) {}

  bool send(const HttpRequest& request) {
    const bool is_handled =
        handler(request, [this](HttpResponse response) { responses.push_back(std::move(response)); });
    run_for();
    return is_handled;
  }

  void post(const Transaction& transaction, const QueryParameters& parameters = {}) {
    EXPECT_TRUE(send({"POST", "/v1/transactions", parameters, json::serialize(to_json(transaction))}));
  }

  json::value get(const std::string& path, unsigned expected_status, const QueryParameters& parameters = {}) {
    EXPECT_TRUE(send({"GET", path, parameters}));
    return take_body(expected_status);
  }

  json::value take_body(unsigned expected_status) {
    EXPECT_EQ(responses.size(), 1);
    const HttpResponse response = std::exchange(responses, {}).at(0);
    EXPECT_EQ(response.status, expected_status) << response.body;
    EXPECT_EQ(response.content_type, expected_status < 400 ? "application/json" : "application/problem+json");
    EXPECT_EQ(get_status_number("ingress_sessions"), 2);
    return json::parse(response.body);
  }

  static void expect_problem(const json::value& body, const char* code, bool is_retryable) {
    EXPECT_EQ(body.at("code"), code);
    EXPECT_EQ(body.at("retryable"), is_retryable);
  }

  void expect_receipt(const json::value& body, const Transaction& transaction) const {
    const Receipt receipt = read_receipt_json(body.at("receipt")).value();
    EXPECT_EQ(receipt.transaction, transaction);
    EXPECT_TRUE(verify_receipt(chain.get_context(), receipt));
  }

  HttpHandler handler = create_client_api_handler(*scheduler, *service);
  std::vector<HttpResponse> responses;
};

}  // namespace proofledger
