add_module(prover proofledger_ledger proofledger_node)

add_executable(proofledger-prover main.cpp)
target_link_libraries(proofledger-prover PRIVATE proofledger_prover)
