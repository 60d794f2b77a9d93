# `make demo` and `make test` work from a clean clone on Debian 12: they install what is missing and build.
JOBS ?= $(shell nproc)
FUZZ_SECONDS ?= 60
CONFIGURE = cmake -G Ninja -DCMAKE_CXX_COMPILER_LAUNCHER=ccache --log-level=WARNING
# Many tests run a cluster, so each gets two cores.
CTEST = ctest --output-on-failure --no-tests=error -j$$(( ($(JOBS) + 1) / 2 ))
fetch = command -v micromamba >/dev/null && micromamba create -q -y -p $(CURDIR)/$@ -c conda-forge $(1)
# Without this, ccache leaves alone whatever uses a precompiled header.
export CCACHE_SLOPPINESS = pch_defines,time_macros

.PHONY: new-openssl fuzz deb typescript peers build demo test sanitize lint format clean packages test-packages
.PHONY: prepare programs sanitized-programs sanitize-simulated sanitize-real test-suites test-cases
# Each target uses all cores by itself.
.NOTPARALLEL:

build: build/build.ninja .tools/s3
	ninja -C build -j$(JOBS) metalog

demo: build
	tools/demo

programs: build/build.ninja .tools/s3
	ninja -C build -j$(JOBS)

sanitized-programs: build-sanitize/build.ninja .tools/s3
	ninja -C build-sanitize -j$(JOBS)

test: test-suites test-cases

test-suites: programs test-packages typescript
	$(CTEST) --test-dir build -LE '^cases$$'

# Some cases flood a cluster, so they run after the rest, and each gets three cores.
test-cases: programs test-packages typescript
	$(CTEST) --test-dir build -L '^cases$$' -j$$(( ($(JOBS) + 2) / 3 ))

# The same tests under AddressSanitizer and UndefinedBehaviorSanitizer.
sanitize: sanitize-simulated sanitize-real

sanitize-simulated: sanitized-programs
	$(CTEST) --test-dir build-sanitize -L '^simulated$$' -j$(JOBS)

sanitize-real: sanitized-programs test-packages typescript
	$(CTEST) --test-dir build-sanitize -LE '^simulated$$'

# Runs each of tests/fuzz for FUZZ_SECONDS, with libFuzzer and the sanitizers. `fixed` repeats the short run of CI.
fuzz: build-sanitize/build.ninja
	ninja -C build-sanitize -j$(JOBS) fuzzers
	JOBS=$(JOBS) tests/fuzz/run $(FUZZ_SECONDS)

# Makes build/metalog_*.deb and build/libmetalog-dev_*.deb.
deb: build
	@test -d .tools/s3 || echo "This package lacks S3, which needs micromamba."
	cd build && cpack

# From here on, `build` links conda-forge's OpenSSL, whose 512-bit AES makes TLS 1.5 to 2.7 times as cheap. It is not the
# default, because Debian has no micromamba. Use it for nodes on several machines (journal/faster-tls.md).
# The headers stay Debian's, so the installed C++ client still links with Debian's library.
new-openssl: build/build.ninja .tools/openssl/lib/libssl.a
	$(CONFIGURE) -B build -DOPENSSL_SSL_LIBRARY=$(CURDIR)/.tools/openssl/lib/libssl.a \
	  -DOPENSSL_CRYPTO_LIBRARY=$(CURDIR)/.tools/openssl/lib/libcrypto.a
	ninja -C build -j$(JOBS) metalog

# With this prefix it reads the machine's own configuration, as Debian's does, and not a file in this folder.
.tools/openssl/lib/libssl.a:
	micromamba create -q -y -p $(CURDIR)/.tools/openssl --relocate-prefix /usr/lib --no-deps -c conda-forge \
	  libopenssl-static=3

lint: build/build.ninja .tools/ruff typescript
	tools/install-packages tools/lint-packages.txt
	JOBS=$(JOBS) tools/lint

format: .tools/ruff node_modules/.package-lock.json
	tools/install-packages tools/lint-packages.txt
	git ls-files -z '*.h' '*.cc' | xargs -0 clang-format -i
	.tools/ruff/bin/ruff format .
	git ls-files -z '*.js' '*.ts' '*.css' | xargs -0 node_modules/.bin/prettier --log-level warn --write

# What the scripts in bench/peers need.
peers: build typescript
	ninja -C build -j$(JOBS) peer-load
	bench/peers/install

# Builds the TypeScript SDK, which also checks its types.
typescript: clients/typescript/dist/index.js

# The compiler rewrites every file, and a test that ran meanwhile would load half of one, so it runs only after a change.
clients/typescript/dist/index.js: node_modules/.package-lock.json $(shell find clients/typescript/src clients/typescript/*.json)
	node_modules/.bin/tsc -p clients/typescript --noEmitOnError

# Debian's Node is installed only where there is none.
node_modules/.package-lock.json: package-lock.json | packages
	@command -v npm >/dev/null || tools/install-packages tools/node-packages.txt
	npm ci --ignore-scripts --loglevel=error

clean:
	rm -rf build build-sanitize

# Installs and configures all that the checks need, after which they can run side by side.
prepare: build/build.ninja build-sanitize/build.ninja test-packages typescript .tools/s3 .tools/ruff .tools/openssl/lib/libssl.a
	@tools/install-packages tools/lint-packages.txt

packages:
	@tools/install-packages tools/packages.txt

test-packages: .tools/prometheus .tools/nginx .tools/python .tools/seaweedfs .tools/helm node_modules/.package-lock.json
	@tools/install-packages tools/test-packages.txt

# Unpacked, since installing them would start servers.
.tools/prometheus .tools/nginx: | packages
	tools/install-packages --update
	mkdir -p .tools && cd .tools && apt-get download -qq $(@F) && dpkg-deb -x $(@F)_*.deb $(@F)
	rm $@_*.deb

build/build.ninja: | packages
	$(CONFIGURE) -B build

# One build with clang serves both the sanitized tests and the fuzzers.
build-sanitize/build.ninja: | packages
	@tools/install-packages tools/lint-packages.txt
	$(CONFIGURE) -B build-sanitize -DCMAKE_CXX_COMPILER=clang++ -DMETALOG_SANITIZE=address,undefined,fuzzer-no-link

# For the cases that need a newer Python than Debian's. They are skipped where there is no micromamba.
.tools/python:
	-micromamba create -q -y -p $(CURDIR)/.tools/python -c conda-forge python=3.14

# Debian has neither S3's client library nor a server for its tests. Without micromamba, the build lacks S3.
.tools/s3:
	@$(call fetch,aws-c-s3=1.0) || echo "This build lacks S3, which needs micromamba. Backups can still go to folders."

.tools/seaweedfs:
	@$(call fetch,seaweedfs=4) || echo "The tests of S3 need micromamba, and are skipped."

.tools/helm:
	@$(call fetch,kubernetes-helm=4) || echo "The tests of the Helm chart need micromamba, and are skipped."

.tools/ruff:
	micromamba create -q -y -p $(CURDIR)/.tools/ruff -c conda-forge ruff
