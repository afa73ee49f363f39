if(CMAKE_CXX_FLAGS_RELEASE MATCHES "-fsanitize=thread")
  add_dependencies(test_programs programs)
  add_test(NAME ThreadSanitizer.ClusterHasNoDataRace COMMAND /usr/bin/python3 -B -m unittest --verbose test_data_races
    WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(ThreadSanitizer.ClusterHasNoDataRace PROPERTIES PROCESSORS 4 ENVIRONMENT
    "PROOFLEDGER_BIN_DIRECTORY=${CMAKE_RUNTIME_OUTPUT_DIRECTORY};PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/cluster")
endif()
