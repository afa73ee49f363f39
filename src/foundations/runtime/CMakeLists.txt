add_module(runtime proofledger_base)
