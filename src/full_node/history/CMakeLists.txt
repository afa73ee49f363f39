add_module(history proofledger_api proofledger_storage PkgConfig::rocksdb)
