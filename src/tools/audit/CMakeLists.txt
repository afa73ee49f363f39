add_module(audit proofledger_client proofledger_history Boost::json)
