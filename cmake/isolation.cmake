# Proves at build time what the daemons do not contain. Include it once all modules are defined.

# Appends to the list `result_name` every library target that `target` links, directly or indirectly.
function(collect_linked_targets target result_name)
  set(result ${${result_name}})
  get_target_property(private_links ${target} LINK_LIBRARIES)
  get_target_property(interface_links ${target} INTERFACE_LINK_LIBRARIES)
  foreach(link IN LISTS private_links interface_links)
    string(REGEX REPLACE "^\\$<LINK_ONLY:(.*)>$" "\\1" link "${link}")
    if(TARGET "${link}" AND NOT link IN_LIST result)
      list(APPEND result ${link})
      collect_linked_targets(${link} result)
    endif()
  endforeach()
  set(${result_name} ${result} PARENT_SCOPE)
endfunction()

# Sets `result_name` to the command that fails if `program` contains code of one of the MODULES, or a symbol that
# mentions one of the TYPES.
function(get_isolation_command result_name program)
  cmake_parse_arguments(PARSE_ARGV 2 forbidden "" "" "MODULES;TYPES")
  set(linked_targets "")
  collect_linked_targets(${program} linked_targets)
  list(TRANSFORM forbidden_MODULES PREPEND proofledger_ OUTPUT_VARIABLE forbidden_targets)
  list(TRANSFORM forbidden_targets REPLACE ".+" "$<TARGET_FILE:\\0>" OUTPUT_VARIABLE archives)
  foreach(list_name linked_targets forbidden_targets archives forbidden_TYPES)
    list(JOIN ${list_name} "," ${list_name})
  endforeach()
  set(${result_name}
    ${CMAKE_COMMAND} -DNM=${CMAKE_NM} -DPROGRAM=$<TARGET_FILE:${program}> -DLINKED_TARGETS=${linked_targets}
    -DFORBIDDEN_TARGETS=${forbidden_targets} -DFORBIDDEN_ARCHIVES=${archives} -DFORBIDDEN_TYPES=${forbidden_TYPES}
    -P ${PROJECT_SOURCE_DIR}/cmake/check_isolation.cmake
    PARENT_SCOPE)
endfunction()

# Checks proofledger-<role> after each link, as part of the targets `all` and `programs`, and again as a test.
function(add_isolation_check role)
  set(name ${role}_isolation)
  get_isolation_command(command proofledger-${role} ${ARGN})
  add_custom_command(OUTPUT ${name}.stamp
    COMMAND ${command}
    COMMAND ${CMAKE_COMMAND} -E touch ${name}.stamp
    DEPENDS proofledger-${role} ${PROJECT_SOURCE_DIR}/cmake/check_isolation.cmake
    COMMENT "Checking the isolation of proofledger-${role}"
    VERBATIM)
  add_custom_target(${name} ALL DEPENDS ${name}.stamp)
  add_dependencies(programs ${name})
  if(NOT BUILD_TESTING OR "validator" IN_LIST PROOFLEDGER_EXCLUDED_TESTS)
    return()
  endif()
  add_dependencies(test_programs ${name} proofledger-prover)
  add_test(NAME ${name} COMMAND ${command})
  # The prover contains both the ledger and the proving code, so each of the three methods must reject it.
  get_isolation_command(command proofledger-prover ${ARGN})
  add_test(NAME ${name}_rejects_prover COMMAND ${command})
  set_tests_properties(${name}_rejects_prover PROPERTIES
    PASS_REGULAR_EXPRESSION "Forbidden library.*Forbidden function.*Forbidden type")
  set_tests_properties(${name} ${name}_rejects_prover PROPERTIES LABELS unit)
endfunction()

# Every module that decodes or executes transactions depends on `ledger`.
foreach(role validator aggregator)
  add_isolation_check(${role}
    MODULES ledger execution ordering api objects
    TYPES Transaction Transfer Block Batch Account Executor Committer SegmentWitness)
endforeach()
add_isolation_check(producer MODULES prover TYPES ProofSystem StandInProofSystem)
