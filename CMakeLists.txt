cmake_minimum_required(VERSION 3.25)
project(proofledger VERSION 0.2.0 LANGUAGES C CXX ASM)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

# The client library and the modules that it links. Another project that includes this one gets only these.
set(client_modules base crypto runtime chain proof storage membership net files ledger ordering api client)

# Each module is one library and depends only on modules listed before it.
foreach(module
    base crypto runtime chain proof storage membership overlay consensus net files node validator
    ledger ordering execution history availability recovery backup prover proving api access
    sessions queries admission ingress http_api diagnosis explorer
    producer client csv bench wallet payout deployment audit governance cli)
  if(PROJECT_IS_TOP_LEVEL OR module IN_LIST client_modules)
    add_subdirectory(src/${module})
  endif()
endforeach()
include(cmake/client_library.cmake)
if(NOT PROJECT_IS_TOP_LEVEL)
  return()
endif()

add_subdirectory(examples)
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
foreach(program proofledger proofledger-producer proofledger-prover proofledger-validator proofledger-faulty-node)
  if(TARGET ${program})
    add_dependencies(programs ${program})
  endif()
endforeach()

include(cmake/isolation.cmake)
