add_module(admission proofledger_queries PkgConfig::xxhash)
