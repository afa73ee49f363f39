# The target python_package: the directory proofledger/ and a wheel of it, for the interpreter that has the distribution's
# packages. The module links the same objects as the programs.
set(Python_EXECUTABLE /usr/bin/python3 CACHE FILEPATH "The interpreter for which the Python package is built")
find_package(Python 3.11 REQUIRED COMPONENTS Interpreter Development.Module)
find_package(pybind11 2.10 CONFIG REQUIRED)

set(wheel_directory ${CMAKE_CURRENT_BINARY_DIR}/wheel)
Python_add_library(python_module MODULE WITH_SOABI native.cpp)
target_link_libraries(python_module PRIVATE proofledger_stream proofledger_files pybind11::headers)
target_compile_definitions(python_module PRIVATE PROOFLEDGER_VERSION="${PROJECT_VERSION}")
# It exports only its entry point, so that it cannot clash with another module's BLAKE3 or blst.
target_link_options(python_module PRIVATE LINKER:--exclude-libs,ALL LINKER:--as-needed)
set_target_properties(python_module PROPERTIES OUTPUT_NAME _native CXX_VISIBILITY_PRESET hidden
  LIBRARY_OUTPUT_DIRECTORY ${wheel_directory}/proofledger)

set(metadata_directory ${wheel_directory}/proofledger-${PROJECT_VERSION}.dist-info)
# `wheel pack` refuses the metadata of an earlier version.
file(GLOB outdated_directories ${wheel_directory}/*.dist-info)
list(REMOVE_ITEM outdated_directories ${metadata_directory})
file(GLOB outdated_wheels ${CMAKE_CURRENT_BINARY_DIR}/*.whl)
list(FILTER outdated_wheels EXCLUDE REGEX "-${PROJECT_VERSION}-")
if(outdated_directories OR outdated_wheels)
  file(REMOVE_RECURSE ${outdated_directories} ${outdated_wheels})
endif()
set(python_tag cp${Python_VERSION_MAJOR}${Python_VERSION_MINOR})
set(wheel_tag ${python_tag}-${python_tag}-linux_${CMAKE_SYSTEM_PROCESSOR})
file(CONFIGURE OUTPUT ${metadata_directory}/METADATA CONTENT "Metadata-Version: 2.1
Name: proofledger
Version: ${PROJECT_VERSION}
Summary: Pays, streams and verifies receipts of the proofledger payments ledger
")
file(CONFIGURE OUTPUT ${metadata_directory}/WHEEL CONTENT "Wheel-Version: 1.0
Generator: cmake
Root-Is-Purelib: false
Tag: ${wheel_tag}
")
file(GLOB package_files CONFIGURE_DEPENDS proofledger/*.py proofledger/*.pyi proofledger/py.typed)
set(wheel_file ${CMAKE_CURRENT_BINARY_DIR}/proofledger-${PROJECT_VERSION}-${wheel_tag}.whl)
add_custom_command(OUTPUT ${wheel_file}
  COMMAND ${CMAKE_COMMAND} -E copy ${package_files} ${wheel_directory}/proofledger
  COMMAND ${CMAKE_COMMAND} -E rm -rf ${wheel_directory}/proofledger/__pycache__
  COMMAND Python::Interpreter -m wheel pack --dest-dir ${CMAKE_CURRENT_BINARY_DIR} ${wheel_directory}
  DEPENDS python_module ${package_files}
  VERBATIM)
add_custom_target(python_package ALL DEPENDS ${wheel_file})

# Only the Debian package installs it, since other interpreters have other directories.
set(installation_options COMPONENT python EXCLUDE_FROM_ALL)
install(TARGETS python_module DESTINATION lib/python3/dist-packages/proofledger ${installation_options})
install(FILES ${package_files} DESTINATION lib/python3/dist-packages/proofledger ${installation_options})
install(FILES ../examples/reconcile.py DESTINATION share/doc/python3-proofledger/examples ${installation_options})
math(EXPR next_minor_version "${Python_VERSION_MINOR} + 1")
set(python_dependencies "python3 (>= 3.${Python_VERSION_MINOR}~), python3 (<< 3.${next_minor_version})" PARENT_SCOPE)
