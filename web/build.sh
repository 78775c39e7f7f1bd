#!/usr/bin/env bash
# Builds the npm package into dist, and the chat page as static files into site. Run it with "npm run build".
set -euo pipefail
cd "$(dirname "$0")"
rm -rf dist site

openapi-typescript ../internal/app/httpapi/openapi.json --output src/openapi.ts
tsc
# Inlining makes the download a sixth larger, so only the packages with the hot loops get it. journal/browser.md has the figures.
flags=(-gcflags=all=-l)
for hot in runtime internal/runtime/... math/bits encoding/binary internal/byteorder crypto/internal/fips140deps/... crypto/internal/fips140/{aes,sha256,sha512,edwards25519}/... \
	golang.org/x/crypto/... github.com/oasisprotocol/...; do
	flags+=("-gcflags=$hot=")
done
GOOS=js GOARCH=wasm go build "${flags[@]}" -trimpath -ldflags='-s -w' -o dist/skein.wasm ../cmd/skein-web
install -m 644 "$(go env GOROOT)/lib/wasm/wasm_exec.js" ../LICENSE dist
install -m 644 "$(go env GOROOT)/LICENSE" dist/LICENSE-go

mkdir -p site/page/skein
cp ../internal/app/page/files/* site/page
mv site/page/index.html site
cp dist/*.js dist/skein.wasm site/page/skein
echo 'export * from "./skein/page.js";' >site/page/access.js
