add_module(client proofledger_api proofledger_membership proofledger_net)

file(GLOB error_code_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/*/*/error_codes.txt)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${error_code_files})
set(retryable_codes "")
foreach(error_code_file IN LISTS error_code_files)
  file(STRINGS ${error_code_file} rows REGEX " retryable$")
  list(TRANSFORM rows REPLACE "^(.+) retryable$" "\"\\1\"")
  list(APPEND retryable_codes ${rows})
endforeach()
list(JOIN retryable_codes "," retryable_codes)
set_source_files_properties(transient_error.cpp PROPERTIES
  COMPILE_DEFINITIONS PROOFLEDGER_RETRYABLE_CODES=${retryable_codes})
