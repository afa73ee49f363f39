add_module(overlay proofledger_chain)
