# Also a project of its own, which uses the installed library or, with PROOFLEDGER_GIT_URL, builds it from source.
cmake_minimum_required(VERSION 3.25)
project(proofledger_example LANGUAGES CXX)

if(PROOFLEDGER_GIT_URL)
  include(FetchContent)
  FetchContent_Declare(proofledger GIT_REPOSITORY ${PROOFLEDGER_GIT_URL} GIT_TAG main)
  FetchContent_MakeAvailable(proofledger)
elseif(PROJECT_IS_TOP_LEVEL)
  find_package(proofledger 0.3 REQUIRED)
endif()

add_executable(send_payment_example send_payment.cpp)
set_target_properties(send_payment_example PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(send_payment_example PRIVATE proofledger::client)
