cmake_minimum_required(VERSION 3.25)
project(proofledger VERSION 0.4.0 LANGUAGES C CXX ASM)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

# The client library and the modules that it links. Another project that includes this one gets only these.
set(client_modules base crypto runtime chain proof storage membership net files ids ledger ordering api client)

# Adds the modules ARGN of src/<group>, and appends the directories of the client modules to client_module_directories.
function(add_module_group group)
  foreach(module IN LISTS ARGN)
    if(module IN_LIST client_modules)
      list(APPEND client_module_directories ${PROJECT_SOURCE_DIR}/src/${group}/${module})
    elseif(NOT PROJECT_IS_TOP_LEVEL)
      continue()
    endif()
    add_subdirectory(src/${group}/${module})
  endforeach()
  return(PROPAGATE client_module_directories)
endfunction()

# Each module is one library and depends only on modules listed before it.
set(client_module_directories "")
add_module_group(foundations base crypto runtime)
add_module_group(light_node chain proof storage membership overlay consensus net files node validator aggregator)
add_module_group(state_machine ids ledger ordering execution api)
add_module_group(full_node leadership history availability objects recovery backup prover proving
  access sessions queries admission ingress http_api diagnosis explorer replication producer replica)
add_module_group(clients client xml csv iso20022 wallet stream webhook payout)
add_module_group(tools bench deployment audit governance import cli)
include(cmake/client_library.cmake)
if(NOT PROJECT_IS_TOP_LEVEL)
  return()
endif()

add_subdirectory(examples)
add_subdirectory(python)
add_subdirectory(packaging)

# `proofledger cluster restart --fault` needs proofledger-faulty-node, so it is built without BUILD_TESTING too.
add_subdirectory(tests/faults)

include(CTest)
if(BUILD_TESTING)
  add_subdirectory(tests)
  add_subdirectory(bench)
endif()

# Everything in bin/. The faulty node is a test program, so it exists only with BUILD_TESTING.
add_custom_target(programs)
foreach(program proofledger proofledger-producer proofledger-replica proofledger-prover proofledger-validator
    proofledger-aggregator proofledger-faulty-node next_release)
  if(TARGET ${program})
    add_dependencies(programs ${program})
  endif()
endforeach()

include(cmake/isolation.cmake)
