add_library(client_test_support STATIC support/fake_ledger.cpp support/fake_producer.cpp support/loopback_producer.cpp)
target_link_libraries(client_test_support PUBLIC proofledger_client test_support)

add_module_tests(client client_test_support simulator)
target_compile_definitions(client_tests PRIVATE
  UNMATCHED_KEY_DECISIONS_PATH="${PROJECT_SOURCE_DIR}/tests/vectors/unmatched_key_decisions.json")
