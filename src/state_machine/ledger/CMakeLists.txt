add_module(ledger proofledger_proof)
