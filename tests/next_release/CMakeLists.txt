# The daemons of a later release, whose protocol differs from this one's, for the tests of upgrades. They are one
# program, which a test links under their names. Its few own objects precede the libraries, and so replace theirs.

# Copies src/`path` to `copy`, with `old_text` replaced by `new_text`.
function(copy_with_replacement path copy old_text new_text)
  set(source ${PROJECT_SOURCE_DIR}/src/${path})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${source})
  file(READ ${source} content)
  string(FIND "${content}" "${old_text}" offset)
  if(offset EQUAL -1)
    message(FATAL_ERROR "${source} does not contain ${old_text}")
  endif()
  string(REPLACE "${old_text}" "${new_text}" content "${content}")
  file(CONFIGURE OUTPUT ${copy} CONTENT "@content@" @ONLY)
endfunction()

# The releases refuse each other's links and replicas, and would refuse each other's proposals, Joins and heartbeats.
copy_with_replacement(light_node/net/frame.hpp include/net/frame.hpp
  "node_protocol_version = " "node_protocol_version = 1000 + ")
foreach(path light_node/net/connection.cpp full_node/replication/holder_links.cpp full_node/replication/replica_feed.cpp)
  cmake_path(GET path FILENAME name)
  configure_file(${PROJECT_SOURCE_DIR}/src/${path} ${name} COPYONLY)
  list(APPEND copies ${CMAKE_CURRENT_BINARY_DIR}/${name})
endforeach()
copy_with_replacement(light_node/consensus/messages.cpp messages.cpp
  "_domain(\"proofledger " "_domain(\"proofledger 2 ")

add_executable(next_release main.cpp ${copies} ${CMAKE_CURRENT_BINARY_DIR}/messages.cpp)
set_target_properties(next_release PROPERTIES OUTPUT_NAME proofledger-next-release)
target_include_directories(next_release BEFORE PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/include)
target_link_libraries(next_release PRIVATE allocator proofledger_aggregator proofledger_prover proofledger_replica
  proofledger_validator)
