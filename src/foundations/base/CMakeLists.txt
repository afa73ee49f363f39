add_module(base Boost::headers spdlog::spdlog tl::expected Threads::Threads)
set_source_files_properties(version.cpp PROPERTIES COMPILE_DEFINITIONS PROOFLEDGER_VERSION="${PROJECT_VERSION}")
