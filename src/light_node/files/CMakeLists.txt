add_module(files proofledger_net Boost::json)
