add_test(NAME Architecture.ModulesFollowTheTable COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/test_modules.py)
add_test(NAME Architecture.DeclaredErrorCodesAreUsed COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/test_error_codes.py)
set_tests_properties(Architecture.ModulesFollowTheTable Architecture.DeclaredErrorCodesAreUsed PROPERTIES LABELS static)
