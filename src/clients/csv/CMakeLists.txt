add_module(csv proofledger_base ${CSV_LIBRARY} PkgConfig::icu)
