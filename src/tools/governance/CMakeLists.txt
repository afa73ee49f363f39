add_module(governance proofledger_audit proofledger_availability proofledger_consensus proofledger_deployment
           proofledger_wallet)
