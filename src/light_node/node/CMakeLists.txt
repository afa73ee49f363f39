add_module(node proofledger_files proofledger_membership CLI11::CLI11 PkgConfig::tomlplusplus ${PROMETHEUS_CORE_LIBRARY})
