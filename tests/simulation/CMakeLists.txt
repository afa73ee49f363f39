file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(simulation STATIC ${sources})
target_link_libraries(simulation PUBLIC
  faults simulator test_support proofledger_bench proofledger_governance proofledger_prover proofledger_replica
  proofledger_validator proofledger_aggregator)

# Object files precede archives on the link line, so these replace the signature schemes of src/foundations/crypto.
add_library(fast_crypto OBJECT fast_crypto/bls.cpp fast_crypto/ed25519.cpp)
target_link_libraries(fast_crypto PUBLIC proofledger_crypto)
target_include_directories(fast_crypto PRIVATE ${PROJECT_SOURCE_DIR}/tests)

add_executable(proofledger-simulate simulate/main.cpp)
target_link_libraries(proofledger-simulate PRIVATE fast_crypto simulation CLI11::CLI11)
if(NOT "simulation" IN_LIST PROOFLEDGER_EXCLUDED_TESTS)
  add_dependencies(test_programs proofledger-simulate)
  add_test(NAME RandomScenarios.FixedSeeds COMMAND proofledger-simulate --seeds 1..24 --jobs 8)
  add_test(NAME RandomScenarios.FixedSeedsWithKeys COMMAND proofledger-simulate --keys --seeds 1..12 --jobs 4)
  add_test(NAME RandomScenarios.FixedSeedsWithReplicas COMMAND proofledger-simulate --replicas --seeds 1..12 --jobs 4)
  # They are the longest, and so start first.
  set_tests_properties(RandomScenarios.FixedSeeds RandomScenarios.FixedSeedsWithKeys
    RandomScenarios.FixedSeedsWithReplicas PROPERTIES LABELS simulation PROCESSORS 4 COST 1000)
endif()

add_subdirectory(degradation)
add_subdirectory(deployment_benchmark)
add_subdirectory(proving_benchmark)
add_subdirectory(real_crypto)
add_subdirectory(scenarios)
