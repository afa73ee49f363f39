add_module(net proofledger_proof OpenSSL::SSL)
