add_module(objects proofledger_availability proofledger_files proofledger_history proofledger_ledger proofledger_net
  CURL::libcurl OpenSSL::Crypto PkgConfig::tomlplusplus pugixml::pugixml)
