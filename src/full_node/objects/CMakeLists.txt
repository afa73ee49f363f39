add_module(objects proofledger_availability proofledger_files proofledger_history
  CURL::libcurl OpenSSL::Crypto PkgConfig::tomlplusplus pugixml::pugixml)
