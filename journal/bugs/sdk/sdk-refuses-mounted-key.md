# The SDK refused a key file that Kubernetes mounts

**Found by** model testers of the clients and of the code.

**Symptom.** `readKeyFile` refused the mode 0440 with the owner root, which the commands and Python accept.

**Cause.** The exception had been added only to the C++ reader.

**Fix.** `isKeyFileProtected` has the same rule.

**Test.** "a key file may have the mode 0440 only with the owner root" in `input.test.ts`. **Cost.** None.
