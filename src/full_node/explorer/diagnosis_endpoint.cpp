#include "explorer/diagnosis_endpoint.hpp"

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "diagnosis/diagnosis_json.hpp"
#include "node/status_format.hpp"

namespace proofledger {

HttpHandler create_diagnosis_handler(NodeId self, const Hash& chain_id, const Node& producer) {
  return [self, chain_id, &producer](const HttpRequest& request, const HttpResponder& respond) {
    if (request.method != "GET" || request.path != "/v1/diagnosis") return false;
    const NodeStatus status = producer.get_status();
    const NodeReport report{.status = boost::json::parse(format_status_json(self, chain_id, status)).as_object(),
                            .absent_members = boost::json::parse(format_absent_members(status)).as_object()};
    const Diagnosis diagnosis = diagnose_ledger({&report, 1}, default_stall_duration);
    respond({.body = boost::json::serialize(write_diagnosis_json(diagnosis))});
    return true;
  };
}

}  // namespace proofledger
