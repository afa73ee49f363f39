add_module(webhook proofledger_stream proofledger_files CURL::libcurl OpenSSL::Crypto PkgConfig::sodium)
