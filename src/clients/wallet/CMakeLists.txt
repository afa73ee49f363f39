add_module(wallet proofledger_client)
