#include "simulation/scenarios/client_read.hpp"

#include "client/client_core.hpp"

namespace proofledger {

Status read_with_client(Simulator& simulator, const ChainContext& chain, NodeId producer, Height read_height_min) {
  const ClientSettings settings{
      .producer_indexes = {producer.index}, .query_timeout = 1s, .read_height_min = read_height_min};
  SimulatedHost& host = simulator.add_host({NodeRole::client, 1001});
  host.start([&chain, settings](Runtime& runtime) { return std::make_unique<ClientCore>(runtime, chain, settings); });
  std::optional<Status> status;
  host.get_node<ClientCore>().start_query(LookupQuery{{0, Nonce{1} << 20}}, {}, [&](const Result<Answer>& answer) {
    status = answer.map([](const Answer&) {});
  });
  std::ignore = simulator.run_until([&] { return status.has_value(); }, 2 * settings.query_timeout);
  return status.value();
}

}  // namespace proofledger
