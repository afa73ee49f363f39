add_executable(sign_transactions sign_transactions.cpp)
target_link_libraries(sign_transactions PRIVATE proofledger_client proofledger_node)

# One ctest test for each file. Each starts its own clusters, from the programs in bin/.
# Debian's interpreter has the packages of scripts/install-dependencies.sh.
file(GLOB test_files CONFIGURE_DEPENDS test_*.py)
foreach(test_file ${test_files})
  cmake_path(GET test_file STEM module)
  add_test(NAME cluster.${module} COMMAND /usr/bin/python3 -B -m unittest --verbose ${module}
    WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(cluster.${module} PROPERTIES LABELS cluster PROCESSORS 3 TIMEOUT 1800
    ENVIRONMENT PROOFLEDGER_BIN_DIRECTORY=${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
endforeach()

# These take over 80 s, and start first so that the run does not end with one of them.
foreach(name missed_recovery payout_restore surviving_relays diagnosis_accuracy payout_quota proving_backlog client_reads
    generations import_lost_history leader_faults damaged_survivor recomputed_results)
  set_tests_properties(cluster.test_${name} PROPERTIES COST 100)
endforeach()

# The genesis of a stored cluster fixes its ports. port_locks.py excludes other checkouts; this only saves the wait.
set_tests_properties(cluster.test_account_salts cluster.test_import_stored cluster.test_stored_format
  PROPERTIES RESOURCE_LOCK stored_cluster_ports)
