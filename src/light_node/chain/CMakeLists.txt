add_module(chain proofledger_crypto proofledger_runtime Boost::json)
