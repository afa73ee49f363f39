# Defines proofledger::client: one archive with the client modules, free of this project's warning flags.

add_library(proofledger_client_library STATIC)
add_library(proofledger::client ALIAS proofledger_client_library)
set_target_properties(proofledger_client_library PROPERTIES OUTPUT_NAME proofledger-client EXPORT_NAME client)

list(TRANSFORM client_modules PREPEND proofledger_ OUTPUT_VARIABLE bundled_targets)
foreach(target IN LISTS bundled_targets ITEMS blake3 blst)
  get_target_property(type ${target} TYPE)
  if(type STREQUAL "STATIC_LIBRARY")
    make_position_independent(${target})
    target_sources(proofledger_client_library PRIVATE $<TARGET_OBJECTS:${target}>)
  endif()
endforeach()
if(BLST_LIBRARY AND BLST_INCLUDE_DIRECTORY)
  target_link_libraries(proofledger_client_library PRIVATE ${BLST_LIBRARY})
endif()

target_compile_features(proofledger_client_library PUBLIC cxx_std_20)
foreach(module_directory IN LISTS client_module_directories)
  cmake_path(GET module_directory PARENT_PATH group_directory)
  target_include_directories(proofledger_client_library PUBLIC $<BUILD_INTERFACE:${group_directory}>)
endforeach()
# packaging/proofledger-config.cmake finds the same libraries.
target_link_libraries(proofledger_client_library
  PUBLIC Boost::json OpenSSL::SSL spdlog::spdlog tl::expected Threads::Threads
  PRIVATE PkgConfig::sodium PkgConfig::xxhash)
