add_module(xml proofledger_base PkgConfig::expat)
