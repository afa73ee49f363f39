add_module(proof proofledger_chain)
