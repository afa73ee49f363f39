#include "http_api/http_handovers.hpp"

#include <gtest/gtest.h>

#include "api/json.hpp"
#include "chain/epoch_history.hpp"
#include "chain/json_codec.hpp"
#include "simulator/simulator.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

TEST(HttpHandoversTest, ServesPagesAndRejectsAnInvalidEpoch) {
  const TestChain chain;
  const std::vector handovers{chain.make_handover(chain.get_context().genesis_header, {.validators = {{0, {}}}})};
  EpochHistory history(chain.get_shared_context());
  ASSERT_TRUE(history.add_handovers(handovers));
  Simulator simulator(1);
  const HttpHandler handler =
      create_handover_handler(simulator.add_host(make_producer_id(0)).start_runtime().scheduler, history);
  const auto fetch_page = [&](const std::string& first_epoch) {
    std::optional<HttpResponse> response;
    EXPECT_TRUE(handler({.method = "GET", .path = "/v1/handovers", .query = {{"first_epoch", first_epoch}}},
                        [&](HttpResponse result) { response = std::move(result); }));
    simulator.run_for(1s);
    return response.value();
  };
  EXPECT_EQ(parse_json(fetch_page("0").body).value().at("handovers"), to_json(handovers));
  EXPECT_EQ(fetch_page("18446744073709551615").body, R"({"handovers":[]})");
  EXPECT_EQ(fetch_page("-1").status, 400);
}

}  // namespace
}  // namespace proofledger
