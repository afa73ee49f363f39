# Several options were accepted and then ignored

- **Found by:** reading every command, after [options before a subcommand](options-before-subcommand.md).
- **How it showed:** `audit`, `membership show`, `membership draft` and an offline `receipt verify` passed below their `--min-height`. `--reference` vanished from changes of signers and recovery. A `--key-file` of no signer was skipped for the development key. `--draft` took a key and signed nothing, `--offline` took a checkpoint, and `restore --verify-only` a target.
- **Cause:** Commands add whole groups of options, whatever their mode reads.
- **Fix:** `--min-height` now applies. `option_relations.cpp` has one table of options that exclude or need each other, which holds for every command that has both. A command no longer lists an option that it never reads. Every `--key-file` must sign.
- **Test:** `IneffectiveOptionTest` in `test_arguments.py`.
- **Cost:** Such command lines now fail. An option that a command's input turns out not to need, such as `--accept`, stays valid.
- **What remains:** Nothing checks mechanically that a new option is read.
