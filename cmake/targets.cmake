option(PROOFLEDGER_WARNINGS_AS_ERRORS "Fail on compiler warnings" ${PROJECT_IS_TOP_LEVEL})
add_library(proofledger_options INTERFACE)
target_compile_options(proofledger_options INTERFACE
  -Wall -Wextra -Wshadow -Wconversion -Wno-sign-conversion -Wno-missing-field-initializers
  # GCC 12 reports false positives of these four inside libstdc++ (GCC bugs 105329, 105562 and 107852).
  $<$<CXX_COMPILER_ID:GNU>:-Wno-restrict -Wno-maybe-uninitialized -Wno-stringop-overflow -Wno-array-bounds>
  # libstdc++ 12's stable_sort() calls a function that it deprecates itself.
  $<$<CXX_COMPILER_ID:Clang>:-Wno-deprecated-declarations>
  $<$<BOOL:${PROOFLEDGER_WARNINGS_AS_ERRORS}>:-Werror>)
target_compile_options(proofledger_options INTERFACE -fstack-protector-strong -fstack-clash-protection)
# The fortified C functions need optimization, and bypass the sanitizers' interceptors.
if(NOT CMAKE_CXX_FLAGS_RELEASE MATCHES "-fsanitize")
  target_compile_options(proofledger_options INTERFACE
    "$<$<CONFIG:Release,RelWithDebInfo,MinSizeRel>:SHELL:-U_FORTIFY_SOURCE -D_FORTIFY_SOURCE=2>")
endif()
# Makes the table of resolved symbols read-only before main().
target_link_options(proofledger_options INTERFACE LINKER:-z,relro,-z,now)

# Builds every source of the current directory except main.cpp into the library proofledger_<name>. Its include root is
# the directory of its group, so a target finds only the headers of the groups that it links.
function(add_module name)
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR PARENT_PATH group_directory)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  if(sources)
    add_library(proofledger_${name} STATIC ${sources})
    target_include_directories(proofledger_${name} PUBLIC ${group_directory})
    target_link_libraries(proofledger_${name} PUBLIC proofledger_options ${ARGN})
  else()
    add_library(proofledger_${name} INTERFACE)
    target_include_directories(proofledger_${name} INTERFACE ${group_directory})
    target_link_libraries(proofledger_${name} INTERFACE proofledger_options ${ARGN})
  endif()
endfunction()

# Lets the static library `target` be linked into a shared one. No symbol can be interposed, so calls are still inlined.
function(make_position_independent target)
  set_target_properties(${target} PROPERTIES POSITION_INDEPENDENT_CODE ON)
  target_compile_options(${target} PRIVATE $<$<COMPILE_LANGUAGE:C,CXX>:-fno-semantic-interposition>)
endfunction()

if(NOT PROJECT_IS_TOP_LEVEL)
  return()
endif()

set(PROOFLEDGER_EXCLUDED_TESTS "" CACHE STRING "The names of add_module_tests that ctest and test_programs omit")
add_custom_target(test_programs)

# Builds every source of the current directory into the GoogleTest program <name>_tests.
function(add_module_tests name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_tests ${sources})
  set_target_properties(${name}_tests PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
  target_include_directories(${name}_tests PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_tests PRIVATE GTest::gmock_main rapidcheck ${ARGN})
  if(name IN_LIST PROOFLEDGER_EXCLUDED_TESTS)
    return()
  endif()
  add_dependencies(test_programs ${name}_tests)
  gtest_discover_tests(${name}_tests DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 TEST_FILTER "-LongRunning*"
    PROPERTIES LABELS unit.${name}_tests)
endfunction()
