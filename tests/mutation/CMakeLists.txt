add_test(NAME Mutations.EverySubstitutionApplies COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/run_mutations.py --check)
set_tests_properties(Mutations.EverySubstitutionApplies PROPERTIES LABELS static)
