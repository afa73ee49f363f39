#include "diagnosis/diagnosis_json.hpp"

#include <boost/json/value_from.hpp>

namespace proofledger {

boost::json::object write_diagnosis_json(const Diagnosis& diagnosis) {
  boost::json::array findings;
  for (const auto& [code, message, nodes] : diagnosis.findings) {
    findings.push_back({{"code", code}, {"message", message}, {"nodes", boost::json::value_from(nodes)}});
  }
  boost::json::array validators;
  for (const auto& [name, stake, percent] : diagnosis.missing_validators) {
    validators.push_back({{"name", name}, {"stake", std::to_string(stake)}, {"percent", percent}});
  }
  return {{"state", diagnosis.state},
          {"summary", diagnosis.summary},
          {"findings", findings},
          {"missing_validators", validators}};
}

}  // namespace proofledger
