# Entry points. Each installs the Debian packages that are missing; CMake does the rest.
.PHONY: build demo packages check test test-mutations check-history format journal-index

build:
	@scripts/install-dependencies.sh build
	@scripts/build.sh release programs

demo: build
	@scripts/demo.sh

packages:
	@scripts/install-dependencies.sh packages
	@scripts/build-packages.sh

# Example: make check OPTIONS='--base HEAD~3 --dependents'
check:
	@scripts/install-dependencies.sh test
	@scripts/check-change.sh $(OPTIONS)

test:
	@scripts/install-dependencies.sh test
	@scripts/test.sh

test-mutations:
	@scripts/install-dependencies.sh test
	@scripts/build.sh release test_programs
	@python3 -B tests/mutation/run_mutations.py
	@scripts/build.sh release programs
	@npm --prefix sdk run --silent test:mutations

# Example: make check-history OPTIONS='--seconds 300 --seed 7 --validators 21'
check-history: build
	@scripts/install-dependencies.sh checker
	@scripts/check-history.sh $(OPTIONS)

format:
	@scripts/install-dependencies.sh test
	@scripts/lint.sh fix-format

journal-index:
	@scripts/write_journal_index.py
