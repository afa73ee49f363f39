add_module(csv proofledger_base proofledger_xml ${CSV_LIBRARY} PkgConfig::icu PkgConfig::zip)
