add_module(diagnosis proofledger_net Boost::json)
