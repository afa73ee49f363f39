add_executable(transport_benchmark transport_benchmark.cpp)
target_link_libraries(transport_benchmark PRIVATE proofledger_net test_support)

find_package(benchmark REQUIRED)
add_executable(ledger_benchmark ledger_benchmark.cpp)
target_link_libraries(ledger_benchmark PRIVATE benchmark::benchmark_main test_support)

add_executable(data_path_benchmark data_path_benchmark.cpp)
target_link_libraries(data_path_benchmark PRIVATE allocator benchmark::benchmark_main proofledger_availability
                                                  proofledger_bench)

add_executable(history_benchmark history_benchmark.cpp)
target_link_libraries(history_benchmark PRIVATE proofledger_queries test_support CLI11::CLI11)

add_executable(id_store_benchmark id_store_benchmark.cpp)
target_link_libraries(id_store_benchmark PRIVATE allocator proofledger_ids proofledger_net CLI11::CLI11)

add_executable(snapshot_benchmark snapshot_benchmark.cpp)
target_link_libraries(snapshot_benchmark PRIVATE allocator proofledger_bench proofledger_history proofledger_net
                                                 test_support CLI11::CLI11)

add_executable(storage_benchmark storage_benchmark.cpp)
target_link_libraries(storage_benchmark PRIVATE proofledger_history proofledger_net)

add_executable(validator_benchmark validator_benchmark.cpp)
target_link_libraries(validator_benchmark PRIVATE benchmark::benchmark_main proofledger_validator test_support)

add_executable(fan_out_benchmark fan_out_benchmark.cpp ${PROJECT_SOURCE_DIR}/tests/validator/fake_producer.cpp)
target_link_libraries(fan_out_benchmark PRIVATE
  fast_crypto proofledger_aggregator proofledger_leadership proofledger_validator simulator test_support CLI11::CLI11)

add_executable(signature_benchmark signature_benchmark.cpp)
target_link_libraries(signature_benchmark PRIVATE benchmark::benchmark_main proofledger_crypto)
add_executable(membership_benchmark membership_benchmark.cpp)
target_link_libraries(membership_benchmark PRIVATE benchmark::benchmark_main test_support)

add_executable(flood_generator flood_generator.cpp)
target_link_libraries(flood_generator PRIVATE proofledger_cli)
