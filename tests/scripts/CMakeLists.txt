add_test(NAME Scripts.ChangeSelectionAndTidyCache
  COMMAND python3 -B -m unittest discover --verbose ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(Scripts.ChangeSelectionAndTidyCache PROPERTIES ENVIRONMENT PYTHONPATH=${PROJECT_SOURCE_DIR}/scripts)
