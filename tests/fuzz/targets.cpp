#include "fuzz/targets.hpp"

namespace proofledger {

const std::vector<FuzzTarget>& get_fuzz_targets() {
  static const std::vector<FuzzTarget> all_targets = [] {
    std::vector targets{make_script_target()};
    for (const auto& group :
         {list_message_targets(), list_text_targets(), list_file_targets(), list_membership_targets(),
          list_registry_targets(), list_id_targets(), list_object_targets(), list_corporate_file_targets(),
          list_service_targets(), list_state_file_targets(), list_holder_file_targets()}) {
      targets.insert(targets.end(), group.begin(), group.end());
    }
    return targets;
  }();
  return all_targets;
}

}  // namespace proofledger
