add_module(storage proofledger_chain PkgConfig::xxhash)
