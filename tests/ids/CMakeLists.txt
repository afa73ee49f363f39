add_module_tests(ids proofledger_ids)
