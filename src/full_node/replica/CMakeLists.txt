add_module(replica proofledger_producer)

add_executable(proofledger-replica main.cpp)
target_link_libraries(proofledger-replica PRIVATE allocator proofledger_replica)
