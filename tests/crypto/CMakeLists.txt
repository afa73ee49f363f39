add_module_tests(crypto test_support)

set(backends portable)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  list(APPEND backends avx2 avx512_ifma)
  # A sanitizer adds branches and addresses of its own.
  if(NOT "${CMAKE_CXX_FLAGS} ${CMAKE_CXX_FLAGS_RELEASE}" MATCHES "-fsanitize")
    add_subdirectory(constant_time)
  endif()
endif()
foreach(backend ${backends})
  add_subdirectory(field field_${backend})
endforeach()

if(NOT "crypto" IN_LIST PROOFLEDGER_EXCLUDED_TESTS)
  foreach(limit portable avx2 sse9)
    add_test(NAME InstructionSetLimit.${limit} COMMAND crypto_tests --gtest_filter=Hash*:InstructionSetTest.*)
    set_tests_properties(InstructionSetLimit.${limit} PROPERTIES
      ENVIRONMENT PROOFLEDGER_INSTRUCTION_SET_MAX=${limit} LABELS unit)
  endforeach()
  set_tests_properties(InstructionSetLimit.sse9 PROPERTIES PASS_REGULAR_EXPRESSION "^error: [A-Z_]+ is 'sse9', expected")
endif()
