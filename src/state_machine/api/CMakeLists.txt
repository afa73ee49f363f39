add_module(api proofledger_ordering)
