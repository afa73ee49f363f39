add_module_tests(constant_time proofledger_crypto)
target_compile_definitions(constant_time_tests PRIVATE OBJDUMP_PATH="${CMAKE_OBJDUMP}")
