# Compiles each file of page/ into the library, as a raw string literal.
file(GLOB page_files CONFIGURE_DEPENDS page/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${page_files})
set(initializers "")
foreach(page_file ${page_files})
  cmake_path(GET page_file FILENAME name)
  file(READ ${page_file} content)
  string(APPEND initializers "PageFile{\"${name}\", R\"page(${content})page\"},\n")
endforeach()
file(CONFIGURE OUTPUT page_files.inc CONTENT "@initializers@" @ONLY)

add_module(explorer proofledger_diagnosis proofledger_node)
target_include_directories(proofledger_explorer PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
