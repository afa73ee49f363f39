file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(fuzz STATIC ${sources})
target_link_libraries(fuzz PUBLIC simulation proofledger_backup proofledger_bench proofledger_governance proofledger_payout
  proofledger_audit proofledger_import proofledger_webhook)

# Every preset compiles the entry points, but only the preset `fuzz` has libFuzzer to link them with.
add_library(fuzz_main OBJECT libfuzzer/main.cpp)
target_link_libraries(fuzz_main PUBLIC fuzz)
add_library(fuzz_signatures OBJECT libfuzzer/signature_targets.cpp)
target_link_libraries(fuzz_signatures PUBLIC fuzz)
if(PROOFLEDGER_LIBFUZZER)
  add_executable(proofledger-fuzz)
  target_link_libraries(proofledger-fuzz PRIVATE fuzz_main fast_crypto fuzz)
  target_link_options(proofledger-fuzz PRIVATE -fsanitize=fuzzer)
  add_executable(proofledger-fuzz-signatures)
  target_link_libraries(proofledger-fuzz-signatures PRIVATE fuzz_main fuzz_signatures)
  target_link_options(proofledger-fuzz-signatures PRIVATE -fsanitize=fuzzer)
endif()

add_subdirectory(tests)
