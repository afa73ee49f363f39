file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
add_library(faults STATIC ${sources})
target_include_directories(faults PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(faults PUBLIC proofledger_api proofledger_availability proofledger_consensus proofledger_ledger)

add_executable(proofledger-faulty-node main.cpp)
target_link_libraries(proofledger-faulty-node PRIVATE faults proofledger_aggregator proofledger_producer proofledger_validator)

add_library(system_faults MODULE preload/system_faults.cpp)
add_dependencies(proofledger-faulty-node system_faults)
