add_module(import proofledger_payout)
