# What `cmake --install` installs, and the Debian packages. Each install component is one package.
include(CMakePackageConfigHelpers)

execute_process(COMMAND gzip --best --no-name INPUT_FILE ${PROJECT_SOURCE_DIR}/CHANGELOG.md
  OUTPUT_FILE ${CMAKE_CURRENT_BINARY_DIR}/changelog.gz COMMAND_ERROR_IS_FATAL ANY)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/CHANGELOG.md)

# Sets package_prefix to the prefix of the component's CPack variables.
macro(add_package component package_name description)
  list(APPEND CPACK_COMPONENTS_ALL ${component})
  string(TOUPPER CPACK_DEBIAN_${component} package_prefix)
  set(${package_prefix}_PACKAGE_NAME ${package_name})
  set(${package_prefix}_DESCRIPTION "${description}")
  install(FILES copyright ${CMAKE_CURRENT_BINARY_DIR}/changelog.gz
    DESTINATION share/doc/${package_name} COMPONENT ${component})
endmacro()

set(producer_description "producer and archive daemon\nOrders, executes and stores transfers, and serves clients.")
set(replica_description "replica daemon\nFollows the final blocks, serves reads and forwards submissions.")
set(prover_description "prover daemon\nProves the execution of blocks, with a key that no producer can read.")
set(validator_description "validator daemon\nVerifies the proofs of blocks and votes. It never sees a transaction.")
set(aggregator_description "aggregator daemon\nPasses proposals to the validators near it, and sums their votes.")
set(release ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})
foreach(role producer replica prover validator aggregator)
  set(name proofledger-${role})
  add_package(${role} ${name} "proofledger ${${role}_description}")
  set(${package_prefix}_PACKAGE_DEPENDS "init-system-helpers (>= 1.52), systemd | systemd-standalone-sysusers")
  foreach(script postinst prerm postrm)
    configure_file(${script}.in ${role}/${script} @ONLY)
    list(APPEND ${package_prefix}_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_BINARY_DIR}/${role}/${script})
  endforeach()
  configure_file(daemon.service.in ${name}@.service @ONLY)
  configure_file(sysusers.conf.in ${name}.conf @ONLY)
  configure_file(start.in start-${role} @ONLY)
  install(TARGETS ${name} COMPONENT ${role})
  # In no package, because dpkg would remove it with the next upgrade. postinst makes that copy instead.
  install(TARGETS ${name} DESTINATION lib/proofledger/releases/${release} COMPONENT releases)
  install(PROGRAMS ${CMAKE_CURRENT_BINARY_DIR}/start-${role} DESTINATION lib/proofledger COMPONENT ${role})
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/${name}@.service DESTINATION lib/systemd/system COMPONENT ${role})
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/${name}.conf DESTINATION lib/sysusers.d COMPONENT ${role})
  list(APPEND daemon_packages "${name} (= ${PROJECT_VERSION})")
endforeach()
install(FILES ../monitoring/alerts.yml ../monitoring/prometheus.yml
  DESTINATION share/proofledger/monitoring COMPONENT producer)

add_package(cli proofledger "command line of the proofledger payments ledger
Creates clusters, pays, verifies receipts, measures load and audits a chain.")
list(JOIN daemon_packages ", " ${package_prefix}_PACKAGE_RECOMMENDS)
install(TARGETS proofledger COMPONENT cli)

add_package(development libproofledger-dev "C++ client library of the proofledger payments ledger
Headers, a static library and a CMake package to pay and to verify receipts.")
set(${package_prefix}_PACKAGE_SECTION libdevel)
string(JOIN ", " ${package_prefix}_PACKAGE_DEPENDS
  libboost1.81-dev libboost-json1.81-dev libexpected-dev libsodium-dev libspdlog-dev libssl-dev libxxhash-dev pkgconf)
set(library_directory lib/${CMAKE_LIBRARY_ARCHITECTURE})
install(TARGETS proofledger_client_library EXPORT proofledger-targets
  ARCHIVE DESTINATION ${library_directory} COMPONENT development INCLUDES DESTINATION include/proofledger)
install(DIRECTORY ${client_module_directories} DESTINATION include/proofledger COMPONENT development
  FILES_MATCHING PATTERN *.hpp)
install(FILES ../examples/CMakeLists.txt ../examples/send_payment.cpp
  DESTINATION share/doc/libproofledger-dev/examples COMPONENT development)
# A project that requests an earlier release, as the example does, finds this one too.
write_basic_package_version_file(proofledger-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES proofledger-config.cmake ${CMAKE_CURRENT_BINARY_DIR}/proofledger-config-version.cmake
  DESTINATION ${library_directory}/cmake/proofledger COMPONENT development)
install(EXPORT proofledger-targets NAMESPACE proofledger::
  DESTINATION ${library_directory}/cmake/proofledger COMPONENT development)

# python/CMakeLists.txt installs its files.
add_package(python python3-proofledger "Python client of the proofledger payments ledger
Pays, streams outcomes and verifies receipts.")
set(${package_prefix}_PACKAGE_SECTION python)
set(${package_prefix}_PACKAGE_DEPENDS ${python_dependencies})

set(CPACK_GENERATOR DEB)
set(CPACK_VERBATIM_VARIABLES ON)
set(CPACK_PACKAGE_DIRECTORY ${PROJECT_BINARY_DIR}/packages)
set(CPACK_PACKAGE_CONTACT "proofledger maintainers <maintainers@proofledger.example>" CACHE STRING "Of the packages")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
include(CPack)
