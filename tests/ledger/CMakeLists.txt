add_module_tests(ledger simulator test_support)
